package io.ringstream.harness.recorder;

import java.util.concurrent.CancellationException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;

/** Virtual threads that end together, and whose failures are not lost. */
final class ThreadScope implements AutoCloseable {
  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
  private final AtomicReference<Throwable> firstFailure = new AtomicReference<>();
  private final AtomicInteger busy = new AtomicInteger();
  private volatile boolean closing;

  void start(Runnable task) {
    busy.incrementAndGet();
    threads.execute(
        () -> {
          try {
            task.run();
          } catch (RuntimeException | Error e) {
            if (!closing) {
              firstFailure.compareAndSet(null, e);
            }
          } finally {
            busy.decrementAndGet();
          }
        });
  }

  /** How many tasks have yet to end. Throws if any has failed. */
  int busy() {
    int count = busy.get();
    Throwable failure = firstFailure.get();
    if (failure != null) {
      throw new IllegalStateException("A client of the recorder failed", failure);
    }
    return count;
  }

  @Override
  public void close() {
    closing = true;
    threads.shutdownNow();
    threads.close();
  }

  /** The wait ends at the latest when the caller's crew is closed. */
  static void acquire(Semaphore semaphore) {
    try {
      semaphore.acquire();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new CancellationException("The run is over");
    }
  }
}
