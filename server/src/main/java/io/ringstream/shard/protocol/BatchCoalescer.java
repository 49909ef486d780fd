package io.ringstream.shard.protocol;

import static java.util.concurrent.CompletableFuture.failedFuture;

import io.ringstream.api.Refusal;
import io.ringstream.platform.loop.LoopRpc;
import io.ringstream.platform.rpc.Futures;
import io.ringstream.platform.rpc.RpcException;
import io.ringstream.shard.protocol.ShardMessages.AllSaved;
import io.ringstream.shard.protocol.ShardMessages.Save;
import io.ringstream.shard.protocol.ShardMessages.SaveAll;
import io.ringstream.shard.protocol.ShardMessages.SaveResult;
import io.ringstream.shard.protocol.ShardMessages.Saved;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Sends batches to one shard, and coalesces small ones into one message. A message costs both nodes
 * more than such a batch does, and the shard writes its log only so often anyway. After an idle
 * period a batch is sent at once. One loop uses it.
 */
public final class BatchCoalescer {
  private static final long GATHER_MILLIS = 40;
  private static final long GATHER_PROBES_MILLIS = 5;
  private static final long SMALL_BYTES = 4 * 1024;
  private static final int MAX_BATCHES = 64;

  private final LoopRpc endpoint;
  private final long gatherMillis;
  private List<QueuedBatch> waiting = new ArrayList<>();
  private int destination = RpcException.NOBODY;
  private long leftMillis = Long.MIN_VALUE / 2;

  private record QueuedBatch(Save save, CompletableFuture<Saved> reply) {}

  public BatchCoalescer(LoopRpc endpoint) {
    this(endpoint, GATHER_MILLIS);
  }

  private BatchCoalescer(LoopRpc endpoint, long gatherMillis) {
    this.endpoint = endpoint;
    this.gatherMillis = gatherMillis;
  }

  /**
   * Probes wait for no log, and delay the batches behind them, so they are gathered only briefly.
   */
  public static BatchCoalescer forProbes(LoopRpc endpoint) {
    return new BatchCoalescer(endpoint, GATHER_PROBES_MILLIS);
  }

  public CompletableFuture<Saved> send(int node, Save save) {
    if (save.fragment().bytes() > SMALL_BYTES) {
      return endpoint.peers().call(node, save, save.timeoutMillis());
    }
    if (node != destination || waiting.size() == MAX_BATCHES) {
      flush(waiting);
      destination = node;
    }
    if (waiting.isEmpty()) {
      List<QueuedBatch> batches = waiting;
      endpoint
          .loop()
          .after(
              Math.max(0, leftMillis + gatherMillis - endpoint.loop().nowMillis()),
              () -> flush(batches));
    }
    waiting.add(new QueuedBatch(save, new CompletableFuture<>()));
    return waiting.getLast().reply();
  }

  /** Sends those batches, unless they have been sent already. */
  @SuppressWarnings("ReferenceEquality")
  private void flush(List<QueuedBatch> batches) {
    if (batches != waiting || batches.isEmpty()) {
      return;
    }
    waiting = new ArrayList<>();
    leftMillis = endpoint.loop().nowMillis();
    List<Save> saves = batches.stream().map(QueuedBatch::save).toList();
    long timeoutMillis = saves.stream().mapToLong(Save::timeoutMillis).max().orElseThrow();
    endpoint
        .loop()
        .when(
            endpoint.peers().call(destination, new SaveAll(saves), timeoutMillis),
            all -> {
              for (int i = 0; i < batches.size(); i++) {
                all.fates().get(i).tell(batches.get(i).reply());
              }
            },
            failure ->
                batches.forEach(queuedBatch -> queuedBatch.reply().completeExceptionally(failure)));
  }

  /**
   * The receiving side: saves each batch as if it had come alone, and replies when all have a
   * result.
   */
  public static CompletableFuture<AllSaved> arrive(
      SaveAll all, Function<Save, CompletableFuture<Saved>> save) {
    List<CompletableFuture<SaveResult>> results =
        all.saves().stream().map(one -> attempt(one, save).handle(SaveResult::of)).toList();
    return Futures.all(results).thenApply(AllSaved::new);
  }

  /** A refusal concerns one batch only. A broken invariant must reach the loop, and stop it. */
  private static CompletableFuture<Saved> attempt(
      Save one, Function<Save, CompletableFuture<Saved>> save) {
    try {
      return save.apply(one);
    } catch (Refusal | RpcException refused) {
      return failedFuture(refused);
    }
  }
}
