package io.ringstream.shard;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Batches that wait for the log. Senders take turns, and the one with the most gives way first. */
final class FairQueue {
  private final LinkedHashMap<String, Line> lines = new LinkedHashMap<>();

  /** A whole batch, and the reply that its sender waits for. */
  record Waiting(
      String sender,
      List<Piece> pieces,
      long bytes,
      long sinceMillis,
      CompletableFuture<ShardMessages.Saved> reply) {}

  private static final class Line {
    final Deque<Waiting> batches = new ArrayDeque<>();
    long bytes;
  }

  boolean isEmpty() {
    return lines.isEmpty();
  }

  void add(Waiting batch) {
    Line line = lines.computeIfAbsent(batch.sender(), _ -> new Line());
    line.batches.add(batch);
    line.bytes += batch.bytes();
  }

  Waiting takeNext() {
    Map.Entry<String, Line> turn = lines.pollFirstEntry();
    Line line = turn.getValue();
    Waiting batch = line.batches.remove();
    line.bytes -= batch.bytes();
    if (!line.batches.isEmpty()) {
      lines.putLast(turn.getKey(), line);
    }
    return batch;
  }

  /**
   * The newest batch of the sender with the most waiting, if that is more than {@code sender} would
   * have.
   */
  Optional<Waiting> takeFromGreedier(String sender, long moreBytes) {
    Line own = lines.get(sender);
    long ownBytes = moreBytes + (own == null ? 0 : own.bytes);
    return lines.values().stream()
        .filter(line -> line.bytes > ownBytes)
        .max(Comparator.comparingLong(line -> line.bytes))
        .map(
            line -> {
              Waiting batch = line.batches.removeLast();
              line.bytes -= batch.bytes();
              if (line.batches.isEmpty()) {
                lines.remove(batch.sender());
              }
              return batch;
            });
  }

  List<Waiting> takeOlderThan(long millis) {
    var old = new ArrayList<Waiting>();
    for (Line line : lines.values()) {
      while (!line.batches.isEmpty() && line.batches.element().sinceMillis() < millis) {
        old.add(line.batches.remove());
        line.bytes -= old.getLast().bytes();
      }
    }
    lines.values().removeIf(line -> line.batches.isEmpty());
    return old;
  }
}
