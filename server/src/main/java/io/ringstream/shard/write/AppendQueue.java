package io.ringstream.shard.write;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.ringstream.api.Code;
import io.ringstream.api.Refusal;
import io.ringstream.platform.fair.FairQueue;
import io.ringstream.platform.rpc.RpcException;
import io.ringstream.shard.protocol.BatchFragment;
import io.ringstream.shard.protocol.ShardMessages.Save;
import io.ringstream.shard.protocol.ShardMessages.Saved;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Queues batches at a shard's leader until they are appended to the log. Nothing here is saved yet,
 * so a batch that nears its deadline or does not fit is refused as backpressure.
 */
public final class AppendQueue {
  /**
   * A refusal, or a Raft commit and a round of the controller, must still fit into the sender's
   * timeout.
   */
  private static final long MARGIN_MILLIS = 600;

  private final MemoryPool memoryPool;
  private final FairQueue<PendingBatch> queue = new FairQueue<>();
  private final Map<Long, Arriving> arriving = new HashMap<>();
  private long links;
  private long chargedLinks;
  private long bytes;

  /** The memory that all of a node's append queues share. */
  public static final class MemoryPool {
    private final long shareBytes;
    private long limitBytes;
    private long usedBytes;

    public MemoryPool(long bytes) {
      shareBytes = bytes;
      limitBytes = bytes;
    }

    /** Batches that were admitted under a higher limit stay. */
    public void limitTo(long bytes) {
      limitBytes = bytes;
    }

    /** One batch may overrun a lowered limit, or a large one would be refused for good. */
    private boolean fits(long bytes) {
      return usedBytes + bytes <= (usedBytes <= limitBytes / 2 ? shareBytes : limitBytes);
    }
  }

  private record Arriving(List<BatchFragment> fragments, long deadlineMillis) {
    long bytes() {
      return BatchFragment.bytesOf(fragments);
    }
  }

  AppendQueue(MemoryPool memoryPool) {
    this.memoryPool = memoryPool;
  }

  public static Refusal backpressure() {
    return new Refusal(
        Code.BACKPRESSURE,
        "Links arrive faster than the cluster can take them. Nothing was saved: send the batch again.");
  }

  CompletableFuture<Saved> admit(Save save, long nowMillis) {
    BatchFragment fragment = save.fragment();
    long deadlineMillis = nowMillis + save.timeoutMillis();
    Arriving batch =
        fragment.index() == 0
            ? new Arriving(new ArrayList<>(), deadlineMillis)
            : arriving.get(fragment.batch());
    if (batch == null || batch.fragments().size() != fragment.index()) {
      throw RpcException.declined("the batch's earlier pieces are gone");
    }
    forget(arriving.remove(fragment.batch()));
    batch.fragments().add(fragment);
    while (!memoryPool.fits(batch.bytes())) {
      refuse(
          queue
              .takeFromGreedier(save.sender(), batch.bytes())
              .orElseThrow(AppendQueue::backpressure),
          backpressure());
    }
    memoryPool.usedBytes += batch.bytes();
    if (!fragment.last()) {
      arriving.put(fragment.batch(), batch);
      return completedFuture(new Saved(0));
    }
    var waiting =
        new PendingBatch(
            save.sender(),
            batch.fragments(),
            batch.bytes(),
            nowMillis,
            deadlineMillis,
            FairQueue.firstTry(nowMillis, save.waitedMillis()),
            new CompletableFuture<>());
    queue.add(waiting);
    links += waiting.links();
    chargedLinks += waiting.chargedLinks();
    bytes += waiting.bytes();
    return waiting.reply();
  }

  boolean isEmpty() {
    return queue.isEmpty();
  }

  /** Removes the next batch. Its memory stays reserved until {@link #release}. */
  PendingBatch takeNext() {
    return queue.takeNext();
  }

  /**
   * Removes senders' next batches for as long as {@code fits} accepts them. Their memory stays
   * reserved too.
   */
  List<PendingBatch> takeWhile(Predicate<PendingBatch> fits) {
    return queue.takeWhile(fits);
  }

  void release(PendingBatch batch) {
    memoryPool.usedBytes -= batch.bytes();
    links -= batch.links();
    chargedLinks -= batch.chargedLinks();
    bytes -= batch.bytes();
  }

  /** The bytes of all whole batches that have yet to be released. */
  long bytes() {
    return bytes;
  }

  void refuseAll(Predicate<PendingBatch> which, Supplier<RuntimeException> why) {
    queue.takeAll(which).forEach(batch -> refuse(batch, why.get()));
  }

  /** Sends the waiting batches back to their gateways, to be routed again. */
  void returnAsMisrouted() {
    for (PendingBatch batch : queue.takeAll(_ -> true)) {
      release(batch);
      batch.reply().complete(Saved.MISROUTED);
    }
  }

  /** The links of all whole batches that have yet to be released. */
  long links() {
    return links;
  }

  long chargedLinks() {
    return chargedLinks;
  }

  /** A sender's batches may have waited at different gateways, so their deadlines have no order. */
  void expire(long nowMillis, Supplier<RuntimeException> why) {
    refuseAll(batch -> batch.deadlineMillis() - MARGIN_MILLIS < nowMillis, why);
    List.copyOf(arriving.keySet()).stream()
        .filter(batch -> requireNonNull(arriving.get(batch)).deadlineMillis() < nowMillis)
        .forEach(batch -> forget(arriving.remove(batch)));
  }

  void clear(RuntimeException why) {
    expire(Long.MAX_VALUE, () -> why);
  }

  private void refuse(PendingBatch batch, RuntimeException why) {
    release(batch);
    batch.reply().completeExceptionally(why);
  }

  private void forget(@Nullable Arriving batch) {
    memoryPool.usedBytes -= batch == null ? 0 : batch.bytes();
  }
}
