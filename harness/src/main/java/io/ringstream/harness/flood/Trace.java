package io.ringstream.harness.flood;

import io.ringstream.harness.history.Exchange;
import java.io.PrintWriter;
import java.time.Duration;

/**
 * Each timed request, for harness/machines/report.py to put beside those of other generators. A
 * line has, between tabs: the start in milliseconds since 1970, the kind, the milliseconds that it
 * took, the node that replied, and that node's {@code Server-Timing}. Any thread may call.
 */
final class Trace {
  private final long originMillis = System.currentTimeMillis();
  private final long originNanos = System.nanoTime();
  private final PrintWriter lines;

  Trace(PrintWriter lines) {
    this.lines = lines;
  }

  void request(String kind, long startNanos, Exchange last) {
    add(
        startNanos,
        kind,
        last.receivedNanos() - startNanos,
        last.node(),
        last.reply().headers().getOrDefault("server-timing", ""));
  }

  /** A step of a cut has begun. */
  void step(String cut, String name) {
    add(System.nanoTime(), "step", 0, -1, cut + ": " + name);
    lines.flush();
  }

  private void add(long startNanos, String kind, long tookNanos, int node, String detail) {
    long start = originMillis + Duration.ofNanos(startNanos - originNanos).toMillis();
    long took = Duration.ofNanos(tookNanos).toMillis();
    lines.println(start + "\t" + kind + "\t" + took + "\t" + node + "\t" + detail);
  }
}
