package io.ringstream.harness.flood;

import io.ringstream.harness.history.Exchange;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * Each timed request, for harness/machines/report.py to put beside those of other generators. A
 * line has, between tabs: the start in milliseconds since 1970, the kind, the milliseconds that it
 * took, the node that replied, and that node's {@code Server-Timing}. Any thread may call.
 */
final class Trace {
  private final long originMillis = System.currentTimeMillis();
  private final long originNanos = System.nanoTime();
  private final Queue<String> lines = new ConcurrentLinkedQueue<>();

  void request(String kind, long startNanos, Exchange last) {
    add(
        startNanos,
        kind,
        last.receivedNanos() - startNanos,
        last.node(),
        last.reply().headers().getOrDefault("server-timing", ""));
  }

  /** A step of a cut has begun. */
  void step(String name) {
    add(System.nanoTime(), "step", 0, -1, name);
  }

  void write(Path file) throws IOException {
    Files.write(file, lines);
  }

  private void add(long startNanos, String kind, long tookNanos, int node, String detail) {
    long start = originMillis + Duration.ofNanos(startNanos - originNanos).toMillis();
    long took = Duration.ofNanos(tookNanos).toMillis();
    lines.add(start + "\t" + kind + "\t" + took + "\t" + node + "\t" + detail);
  }
}
