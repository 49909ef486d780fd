package io.ringstream.gateway;

import io.ringstream.api.Code;
import io.ringstream.api.Refusal;
import io.ringstream.fair.FairShare;
import io.ringstream.fair.Sender;
import io.ringstream.fair.Turns;
import java.util.List;
import java.util.function.Predicate;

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

  private record Waiting<T>(Sender sender, T body, long weight) implements Turns.Item {}

  private final FairShare time = new FairShare(CAPACITY_NANOS);
  private final Turns<Waiting<T>> turns = new Turns<>();

  // A first guess of 100 MB/s, heavy enough that loading the parser's classes does not swamp it.
  private double recentBytes = 4e6;
  private double recentNanos = 4e7;

  synchronized void requireRoom(Sender sender, long bytes) {
    if (!time.allows(sender, estimateNanos(bytes))) {
      throw tooSlow();
    }
  }

  synchronized void add(Sender sender, long bytes, T body) {
    requireRoom(sender, bytes);
    Waiting<T> waiting = new Waiting<>(sender, body, estimateNanos(bytes));
    time.add(sender, waiting.weight());
    turns.add(waiting);
  }

  /** Takes the oldest body of the sender whose turn it is. There must be one. */
  synchronized T next() {
    Waiting<T> waiting = turns.takeNext();
    time.add(waiting.sender(), -waiting.weight());
    return waiting.body();
  }

  synchronized boolean isEmpty() {
    return turns.isEmpty();
  }

  /** Takes each sender's oldest bodies, for as long as they are due. */
  synchronized List<T> takeWhile(Predicate<T> isDue) {
    List<Waiting<T>> due = turns.takeWhile(waiting -> isDue.test(waiting.body()));
    due.forEach(waiting -> time.add(waiting.sender(), -waiting.weight()));
    return due.stream().map(Waiting::body).toList();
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
