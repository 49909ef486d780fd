package io.ringstream.net;

import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** A loop on a real thread. */
public final class ThreadLoop implements Loop {
  private final String name;
  private final ScheduledExecutorService thread;

  public ThreadLoop(String name) {
    this.name = name;
    this.thread = new ScheduledThreadPoolExecutor(1, Thread.ofPlatform().name(name).factory());
  }

  @Override
  public long nowMillis() {
    return System.nanoTime() / 1_000_000;
  }

  @Override
  public void execute(Runnable task) {
    after(0, task);
  }

  @Override
  public void after(long millis, Runnable task) {
    thread.schedule(() -> run(task), millis, TimeUnit.MILLISECONDS);
  }

  private void run(Runnable task) {
    try {
      task.run();
    } catch (RuntimeException | Error failure) {
      throw Halt.because("a task failed on the " + name + " loop", failure);
    }
  }
}
