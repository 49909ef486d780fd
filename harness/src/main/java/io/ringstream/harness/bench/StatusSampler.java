package io.ringstream.harness.bench;

import io.ringstream.api.Status;
import io.ringstream.harness.recorder.Recorder;
import java.time.Duration;
import java.util.Collection;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/** The cluster's status, taken once a second. */
final class StatusSampler implements AutoCloseable {
  private static final Duration BEAT = Duration.ofSeconds(1);

  private final NavigableMap<Long, Status> byNanos = new ConcurrentSkipListMap<>();
  private final ScheduledExecutorService thread =
      Executors.newSingleThreadScheduledExecutor(Thread.ofVirtual().factory());

  StatusSampler(Recorder recorder) {
    thread.scheduleWithFixedDelay(
        () -> recorder.status().ifPresent(status -> byNanos.put(System.nanoTime(), status)),
        0,
        BEAT.toMillis(),
        TimeUnit.MILLISECONDS);
  }

  Optional<Status> lastBefore(long nanos) {
    return Optional.ofNullable(byNanos.floorEntry(nanos)).map(Map.Entry::getValue);
  }

  Collection<Status> during(long fromNanos, long toNanos) {
    return byNanos.subMap(fromNanos, toNanos).values();
  }

  /** -1 if no status was taken in that time. */
  long greatestLagLinks(long fromNanos, long toNanos) {
    return during(fromNanos, toNanos).stream().mapToLong(Status::lagLinks).max().orElse(-1);
  }

  @Override
  public void close() {
    thread.shutdownNow();
  }
}
