package io.ringstream.net;

import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;

/** A loop on a real thread. */
public final class ThreadLoop implements Loop {
  private final String name;
  private final ScheduledExecutorService thread;

  public ThreadLoop(String name) {
    this(name, Thread.ofPlatform().name(name).factory());
  }

  private ThreadLoop(String name, ThreadFactory threads) {
    this.name = name;
    this.thread = new ScheduledThreadPoolExecutor(1, threads);
  }

  /** A node's loops. Those that read history give way, so that live work comes first. */
  public static Loops forNode() {
    return Loops.named(
        name ->
            switch (name) {
              case Loops.SCAN, Loops.QUERY, Loops.COMPILER -> deferring(name);
              case Loops.INDEX -> new BackgroundLoop(deferring(name));
              default -> new ThreadLoop(name);
            });
  }

  private static ThreadLoop deferring(String name) {
    return new ThreadLoop(name, Deference.threads(Thread.ofPlatform().name(name)));
  }

  @Override
  public long nowMillis() {
    return System.nanoTime() / 1_000_000;
  }

  @Override
  public Runnable goFirst() {
    return Deference.goFirst();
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
