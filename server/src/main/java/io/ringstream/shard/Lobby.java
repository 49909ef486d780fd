package io.ringstream.shard;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.ringstream.api.Code;
import io.ringstream.api.Refusal;
import io.ringstream.fair.Turns;
import io.ringstream.net.PeerFailure;
import io.ringstream.shard.ShardMessages.Save;
import io.ringstream.shard.ShardMessages.Saved;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Where batches wait at a shard's leader until the log takes them. Nothing here is saved yet, so
 * whatever nears its deadline or does not fit is turned away as backpressure.
 */
final class Lobby {
  /**
   * A refusal, or the way through the log and a round, must still fit into the sender's patience.
   */
  private static final long MARGIN_MILLIS = 600;

  private final Room room;
  private final Turns<Waiting> queue = new Turns<>();
  private final Map<Long, Arriving> arriving = new HashMap<>();
  private long links;

  /** The memory that all of a node's lobbies share. */
  static final class Room {
    private long freeBytes;

    Room(long bytes) {
      this.freeBytes = bytes;
    }
  }

  private record Arriving(List<Piece> pieces, long deadlineMillis) {
    long bytes() {
      return pieces.stream().mapToLong(Piece::bytes).sum();
    }
  }

  Lobby(Room room) {
    this.room = room;
  }

  static Refusal backpressure() {
    return new Refusal(
        Code.BACKPRESSURE,
        "Links arrive faster than the cluster can take them. Nothing was saved: send the batch again.");
  }

  CompletableFuture<Saved> admit(Save save, long nowMillis) {
    Piece piece = save.piece();
    long deadlineMillis = nowMillis + save.patienceMillis();
    Arriving batch =
        piece.index() == 0
            ? new Arriving(new ArrayList<>(), deadlineMillis)
            : arriving.get(piece.batch());
    if (batch == null || batch.pieces().size() != piece.index()) {
      throw PeerFailure.declined("the batch's earlier pieces are gone");
    }
    forget(arriving.remove(piece.batch()));
    batch.pieces().add(piece);
    while (room.freeBytes < batch.bytes()) {
      refuse(
          queue.takeFromGreedier(save.sender(), batch.bytes()).orElseThrow(Lobby::backpressure),
          backpressure());
    }
    room.freeBytes -= batch.bytes();
    if (!piece.last()) {
      arriving.put(piece.batch(), batch);
      return completedFuture(new Saved(0));
    }
    var waiting =
        new Waiting(
            save.sender(),
            batch.pieces(),
            batch.bytes(),
            deadlineMillis,
            new CompletableFuture<>());
    queue.add(waiting);
    links += waiting.links();
    return waiting.reply();
  }

  boolean isEmpty() {
    return queue.isEmpty();
  }

  /** It keeps its room until it is {@link #release}d. */
  Waiting takeNext() {
    return queue.takeNext();
  }

  /** Senders' next batches, for as long as {@code fits} takes them. They too keep their room. */
  List<Waiting> takeWhile(Predicate<Waiting> fits) {
    return queue.takeWhile(fits);
  }

  void release(Waiting batch) {
    room.freeBytes += batch.bytes();
    links -= batch.links();
  }

  /** The links of all whole batches that have yet to be released. */
  long links() {
    return links;
  }

  void expire(long nowMillis, Supplier<RuntimeException> why) {
    queue
        .takeWhile(batch -> batch.deadlineMillis() - MARGIN_MILLIS < nowMillis)
        .forEach(batch -> refuse(batch, why.get()));
    List.copyOf(arriving.keySet()).stream()
        .filter(batch -> requireNonNull(arriving.get(batch)).deadlineMillis() < nowMillis)
        .forEach(batch -> forget(arriving.remove(batch)));
  }

  void clear(RuntimeException why) {
    expire(Long.MAX_VALUE, () -> why);
  }

  private void refuse(Waiting batch, RuntimeException why) {
    release(batch);
    batch.reply().completeExceptionally(why);
  }

  private void forget(@Nullable Arriving batch) {
    room.freeBytes += batch == null ? 0 : batch.bytes();
  }
}
