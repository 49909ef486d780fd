package io.ringstream.shard.protocol;

import io.ringstream.platform.loop.LoopRpc;
import io.ringstream.platform.rpc.RpcException;
import io.ringstream.shard.protocol.SaveMessages.AwaitSaves;
import io.ringstream.shard.protocol.SaveMessages.ManySaved;
import io.ringstream.shard.protocol.SaveMessages.SaveMany;
import io.ringstream.shard.protocol.ShardMessages.Save;
import io.ringstream.shard.protocol.ShardMessages.SaveAll;
import io.ringstream.shard.protocol.ShardMessages.Saved;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * Sends the batches that are given to it at about the same time in one message for each node. A
 * message costs both nodes more than such a batch does. One loop uses it.
 */
public final class BatchCoalescer {
  /** A batch of this size costs less than a message, even if it has to travel twice. */
  public static final long SMALL_BYTES = 4 * 1024;

  /** A larger batch gains nothing from company. */
  public static final long MAX_BATCH_BYTES = 32 * 1024;

  private static final long FULL_MESSAGE_BYTES = 256 * 1024;

  private final LoopRpc endpoint;
  private final long gatherMillis;
  private final BooleanSupplier hasThirdLevel;
  private final Map<Address, Message> waiting = new LinkedHashMap<>();

  /** Probes wait for no log, and so must not wait for the reply to a batch. */
  private record Address(int node, boolean isProbe) {}

  private record QueuedBatch(int leader, Save save, CompletableFuture<Saved> reply) {}

  private static final class Message {
    final List<QueuedBatch> batches = new ArrayList<>();
    long bytes;
  }

  /** With a {@code gatherMillis} of 0, a message has the batches of one turn of the loop. */
  public BatchCoalescer(LoopRpc endpoint, long gatherMillis, BooleanSupplier hasThirdLevel) {
    this.endpoint = endpoint;
    this.gatherMillis = gatherMillis;
    this.hasThirdLevel = hasThirdLevel;
  }

  public CompletableFuture<Saved> send(int leader, Save save) {
    return sendThrough(leader, leader, save);
  }

  /** Below feature level 3, {@code relay} must be the leader itself. */
  public CompletableFuture<Saved> sendThrough(int relay, int leader, Save save) {
    long bytes = save.fragment().bytes();
    if (bytes > (hasThirdLevel.getAsBoolean() ? MAX_BATCH_BYTES : SMALL_BYTES)) {
      return endpoint.peers().call(leader, save, save.timeoutMillis());
    }
    if (waiting.isEmpty()) {
      endpoint.loop().after(gatherMillis, this::flush);
    }
    var address = new Address(relay, save.isProbe());
    Message message = waiting.computeIfAbsent(address, _ -> new Message());
    var batch = new QueuedBatch(leader, save, new CompletableFuture<>());
    message.batches.add(batch);
    message.bytes += bytes;
    if (message.bytes >= FULL_MESSAGE_BYTES) {
      waiting.remove(address);
      post(relay, message.batches);
    }
    return batch.reply();
  }

  private void flush() {
    var all = new LinkedHashMap<>(waiting);
    waiting.clear();
    all.forEach((address, message) -> post(address.node(), message.batches));
  }

  private void post(int node, List<QueuedBatch> batches) {
    List<Save> saves = batches.stream().map(QueuedBatch::save).toList();
    long timeoutMillis = saves.stream().mapToLong(Save::timeoutMillis).max().orElseThrow();
    if (hasThirdLevel.getAsBoolean()) {
      long deadlineMillis = endpoint.loop().nowMillis() + timeoutMillis;
      var request = new SaveMany(saves, batches.stream().mapToInt(QueuedBatch::leader).toArray());
      endpoint
          .loop()
          .when(
              endpoint.peers().call(node, request, timeoutMillis),
              part -> deliver(node, batches, part, deadlineMillis),
              failure -> fail(batches, failure));
    } else {
      endpoint
          .loop()
          .when(
              endpoint.peers().call(node, new SaveAll(saves), timeoutMillis),
              all -> {
                for (int i = 0; i < batches.size(); i++) {
                  all.fates().get(i).tell(batches.get(i).reply());
                }
              },
              failure -> fail(batches, failure));
    }
  }

  private void deliver(int node, List<QueuedBatch> batches, ManySaved part, long deadlineMillis) {
    for (int i = 0; i < part.places().length; i++) {
      part.results().get(i).tell(batches.get(part.places()[i]).reply());
    }
    if (batches.stream().allMatch(batch -> batch.reply().isDone())) {
      return;
    }
    long leftMillis = Math.max(1, deadlineMillis - endpoint.loop().nowMillis());
    endpoint
        .loop()
        .when(
            endpoint.peers().call(node, new AwaitSaves(part.ticket()), leftMillis),
            next -> deliver(node, batches, next, deadlineMillis),
            // The batches have arrived, even if this request has not.
            _ -> fail(batches, RpcException.unknown("the batch may or may not be saved")));
  }

  private static void fail(List<QueuedBatch> batches, Throwable failure) {
    batches.forEach(batch -> batch.reply().completeExceptionally(failure));
  }
}
