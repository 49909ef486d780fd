package io.ringstream.harness.flood;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;

/** Waiting times by the minute in which they began. Any thread may call. */
final class Timeline {
  private static final long PERIOD_NANOS = Duration.ofMinutes(1).toNanos();

  private final long startNanos;
  private final TreeMap<Long, Minute> minutes = new TreeMap<>();
  private long lastAnswerNanos;

  private static final class Minute {
    final List<Long> sendToAnswerMillis = new ArrayList<>();
    final List<Long> questionMillis = new ArrayList<>();
    long longestGapMillis;
    long refused;
  }

  Timeline(long startNanos) {
    this.startNanos = startNanos;
    this.lastAnswerNanos = startNanos;
  }

  synchronized void batchAnswered(long dueNanos) {
    minuteOf(dueNanos).sendToAnswerMillis.add(millisSince(dueNanos));
  }

  synchronized void questionAnswered(long askedNanos) {
    minuteOf(askedNanos).questionMillis.add(millisSince(askedNanos));
    Minute minute = minuteOf(lastAnswerNanos);
    minute.longestGapMillis = Math.max(minute.longestGapMillis, millisSince(lastAnswerNanos));
    lastAnswerNanos = System.nanoTime();
  }

  synchronized void refused() {
    minuteOf(System.nanoTime()).refused++;
  }

  /** One line a minute. Times are the median, the 99th percentile and the longest. */
  synchronized List<String> lines() {
    return minutes.entrySet().stream()
        .map(
            entry ->
                "minute %2d: send to answer %s ms, question %s ms, longest gap %d ms, %d refused"
                    .formatted(
                        entry.getKey(),
                        spread(entry.getValue().sendToAnswerMillis),
                        spread(entry.getValue().questionMillis),
                        entry.getValue().longestGapMillis,
                        entry.getValue().refused))
        .toList();
  }

  private Minute minuteOf(long nanos) {
    return minutes.computeIfAbsent((nanos - startNanos) / PERIOD_NANOS, _ -> new Minute());
  }

  private static long millisSince(long nanos) {
    return Duration.ofNanos(System.nanoTime() - nanos).toMillis();
  }

  private static List<Long> spread(List<Long> times) {
    List<Long> sorted = times.stream().sorted().toList();
    int size = sorted.size();
    return size == 0
        ? List.of()
        : List.of(sorted.get(size / 2), sorted.get(size * 99 / 100), sorted.getLast());
  }
}
