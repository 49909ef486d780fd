package io.ringstream.shard.write;

import io.ringstream.model.Batch;
import io.ringstream.platform.fair.ClientKey;
import io.ringstream.platform.fair.FairQueue;
import io.ringstream.shard.protocol.BatchFragment;
import io.ringstream.shard.protocol.ShardMessages;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;

/** A whole batch that waits for the log, and the reply that its sender waits for. */
record PendingBatch(
    ClientKey sender,
    List<BatchFragment> fragments,
    long bytes,
    long arrivedMillis,
    long deadlineMillis,
    OptionalLong firstTryMillis,
    CompletableFuture<ShardMessages.Saved> reply)
    implements FairQueue.Item {
  @Override
  public long weight() {
    return bytes;
  }

  long links() {
    return BatchFragment.linksOf(fragments);
  }

  /** The links that need credit for their forest. That of a restore's pages is built in bulk. */
  long chargedLinks() {
    Batch.Origin origin = fragments.getFirst().origin();
    return origin != null && origin.producer().startsWith(Batch.Origin.RESTORER) ? 0 : links();
  }
}
