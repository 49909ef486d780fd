package io.ringstream.harness.flood;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;

/** Waiting times by the period in which they began. Any thread may call. */
final class Timeline {
  private final long startNanos;
  private final Duration length;
  private final TreeMap<Long, Period> periods = new TreeMap<>();
  private long lastAnswerNanos;

  private static final class Period {
    final List<Long> sendToAnswerMillis = new ArrayList<>();
    final List<Long> questionMillis = new ArrayList<>();
    long longestGapMillis;
    long refused;
    long savedLinks;
  }

  Timeline(long startNanos, Duration length) {
    this.length = length;
    this.startNanos = startNanos;
    this.lastAnswerNanos = startNanos;
  }

  synchronized void batchAnswered(long dueNanos) {
    periodOf(dueNanos).sendToAnswerMillis.add(millisSince(dueNanos));
  }

  synchronized void questionAnswered(long askedNanos) {
    periodOf(askedNanos).questionMillis.add(millisSince(askedNanos));
    Period period = periodOf(lastAnswerNanos);
    period.longestGapMillis = Math.max(period.longestGapMillis, millisSince(lastAnswerNanos));
    lastAnswerNanos = System.nanoTime();
  }

  synchronized void saved(int links) {
    periodOf(System.nanoTime()).savedLinks += links;
  }

  synchronized void refused(int times) {
    periodOf(System.nanoTime()).refused += times;
  }

  /** One line a period. Times are the median, the 99th percentile and the longest. */
  synchronized List<String> lines() {
    return periods.entrySet().stream()
        .map(
            entry ->
                "%4d s: %d links/s, send to answer %s ms, question %s ms, gap %d ms, %d refused"
                    .formatted(
                        entry.getKey() * length.toSeconds(),
                        entry.getValue().savedLinks / length.toSeconds(),
                        spread(entry.getValue().sendToAnswerMillis),
                        spread(entry.getValue().questionMillis),
                        entry.getValue().longestGapMillis,
                        entry.getValue().refused))
        .toList();
  }

  private Period periodOf(long nanos) {
    return periods.computeIfAbsent((nanos - startNanos) / length.toNanos(), _ -> new Period());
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
