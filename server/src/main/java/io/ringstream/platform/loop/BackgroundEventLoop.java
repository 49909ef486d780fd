package io.ringstream.platform.loop;

import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;

/**
 * A loop that uses an idle core freely, and a busy one hardly at all. After each task it sleeps for
 * as long as the {@link BackgroundPacer} says.
 *
 * <p>The lowest scheduling priority would do the same, but a starved thread can hold a lock, or
 * hold up a garbage collection, for as long as other programs keep the machine busy.
 */
final class BackgroundEventLoop implements EventLoop {
  private final EventLoop thread;
  private final BackgroundPacer pacer;

  BackgroundEventLoop(EventLoop thread, BackgroundPacer pacer) {
    this.thread = thread;
    this.pacer = pacer;
  }

  @Override
  public long nowMillis() {
    return thread.nowMillis();
  }

  @Override
  public void execute(Runnable task) {
    after(0, task);
  }

  @Override
  public void after(long millis, Runnable task) {
    thread.after(
        millis,
        () -> {
          LongSupplier sleepNanos = pacer.startTask();
          task.run();
          LockSupport.parkNanos(sleepNanos.getAsLong());
        });
  }
}
