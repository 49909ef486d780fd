package io.ringstream.shard;

import io.ringstream.fair.Sender;
import io.ringstream.fair.Turns;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A whole batch that waits for the log, and the reply that its sender waits for. */
record Waiting(
    Sender sender,
    List<Piece> pieces,
    long bytes,
    long deadlineMillis,
    CompletableFuture<ShardMessages.Saved> reply)
    implements Turns.Item {
  @Override
  public long weight() {
    return bytes;
  }

  long links() {
    return pieces.stream().mapToLong(Piece::links).sum();
  }
}
