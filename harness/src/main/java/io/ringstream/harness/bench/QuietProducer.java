package io.ringstream.harness.bench;

import io.ringstream.harness.http.Await;
import io.ringstream.harness.http.Client;
import io.ringstream.harness.http.Request;
import java.time.Duration;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/**
 * Sends one batch a second beside the load, and times it through all its tries. The batches are
 * empty, so they pass through every queue and the log but add no link that the oracle does not
 * know.
 */
final class QuietProducer implements AutoCloseable {
  private static final Duration BETWEEN_TRIES = Duration.ofMillis(100);

  private final Client client;
  private final NavigableMap<Long, Long> waitMillisByStart = new ConcurrentSkipListMap<>();
  private final ScheduledExecutorService thread =
      Executors.newSingleThreadScheduledExecutor(Thread.ofVirtual().factory());
  private long sequence;

  QuietProducer(Client client) {
    this.client = client;
    thread.scheduleWithFixedDelay(this::send, 0, 1, TimeUnit.SECONDS);
  }

  /** The longest wait of a batch that was first sent in that time, or -1 if none was. */
  long longestWaitMillis(long fromNanos, long toNanos) {
    return waitMillisByStart.subMap(fromNanos, toNanos).values().stream().reduce(-1L, Math::max);
  }

  @Override
  public void close() {
    thread.shutdownNow();
  }

  private void send() {
    Request batch = Request.links("").from("quiet", sequence++);
    long startNanos = System.nanoTime();
    while (!Thread.currentThread().isInterrupted()) {
      boolean saved = client.sendOnce(batch).isSuccess();
      waitMillisByStart.put(startNanos, (System.nanoTime() - startNanos) / 1_000_000);
      if (saved) {
        return;
      }
      Await.sleep(BETWEEN_TRIES);
    }
  }
}
