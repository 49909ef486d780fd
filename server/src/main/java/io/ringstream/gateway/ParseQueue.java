package io.ringstream.gateway;

import io.ringstream.api.Code;
import io.ringstream.api.Refusal;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Queue;
import java.util.SequencedMap;

/**
 * Bodies that wait for the parser: about a second's work at most, shared fairly, and served one
 * sender after another. How much a second is follows from the parser's recent speed.
 */
final class ParseQueue<T> {
  private static final long CAPACITY_NANOS = 1_000_000_000;

  /** However slow the parser has been, any one body fits in an empty queue. */
  private static final long MAX_ESTIMATE_NANOS = CAPACITY_NANOS / 2;

  /** Even an empty body takes the parser about as long as this many bytes. */
  private static final int FIXED_COST_BYTES = 1024;

  private static final double DECAY = 0.99;

  private record Waiting<T>(T body, long estimateNanos) {}

  private final FairShare time = new FairShare(CAPACITY_NANOS);
  private final SequencedMap<String, Queue<Waiting<T>>> turns = new LinkedHashMap<>();

  // A first guess of 100 MB/s, heavy enough that loading the parser's classes does not swamp it.
  private double recentBytes = 4e6;
  private double recentNanos = 4e7;

  synchronized void requireRoom(String sender, long bytes) {
    if (!time.allows(sender, estimateNanos(bytes))) {
      throw tooSlow();
    }
  }

  synchronized void add(String sender, long bytes, T body) {
    requireRoom(sender, bytes);
    Waiting<T> waiting = new Waiting<>(body, estimateNanos(bytes));
    time.add(sender, waiting.estimateNanos());
    turns.computeIfAbsent(sender, _ -> new ArrayDeque<>(2)).add(waiting);
  }

  /** Takes the oldest body of the sender whose turn it is. There must be one. */
  synchronized T next() {
    var turn = turns.pollFirstEntry();
    Waiting<T> waiting = turn.getValue().remove();
    if (!turn.getValue().isEmpty()) {
      turns.putLast(turn.getKey(), turn.getValue());
    }
    time.add(turn.getKey(), -waiting.estimateNanos());
    return waiting.body();
  }

  /** {@code nanos} is by the wall clock, since the parser shares its core with the whole node. */
  synchronized void recordSpeed(long bytes, long nanos) {
    recentBytes = recentBytes * DECAY + (double) (bytes + FIXED_COST_BYTES);
    recentNanos = recentNanos * DECAY + (double) nanos;
  }

  static Refusal tooSlow() {
    return new Refusal(
        Code.BACKPRESSURE, "Links arrive faster than this node can read them. Send them again.");
  }

  private long estimateNanos(long bytes) {
    double nanos = (double) (bytes + FIXED_COST_BYTES) * recentNanos / recentBytes;
    return Math.clamp((long) nanos, 1, MAX_ESTIMATE_NANOS);
  }
}
