package io.ringstream.platform.loop;

import io.ringstream.platform.os.ThreadPriorities;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A loop on a real thread. */
public final class ThreadEventLoop implements EventLoop {
  private static final CoreUse USE =
      new CoreUse(CoreUse.cpuNanosOfThisProcess(), System.nanoTime());

  private final String name;
  private final ScheduledExecutorService thread;

  /** Starts to time a task, and its result says how many nanoseconds to rest afterwards. */
  private final @Nullable Supplier<LongSupplier> pacer;

  public ThreadEventLoop(String name) {
    this(name, Thread.ofPlatform().name(name).factory(), null);
  }

  private ThreadEventLoop(
      String name, ThreadFactory threads, @Nullable Supplier<LongSupplier> pacer) {
    this.pacer = pacer;
    this.name = name;
    this.thread =
        new ScheduledThreadPoolExecutor(
            1, tasks -> threads.newThread(() -> EventLoops.runGuarded(name, tasks)));
  }

  /**
   * Creates a node's loops. Those that read history have a lower priority, so that live work comes
   * first. Those that carry links through the ring have a higher one, because the whole cluster
   * waits for them. The workers do not, since many of them could then keep the gateway from
   * replying.
   */
  public static EventLoops forNode(int cores) {
    BackgroundPacer pacer = BackgroundPacer.ofThisProcess(cores);
    return EventLoops.named(
        name ->
            switch (name) {
              case EventLoops.SCAN, EventLoops.COMPILER, EventLoops.BUILD ->
                  deferring(name, pacer::startTask);
              case EventLoops.QUERY -> deferring(name, new OptionalWorkPacer(cores)::startTask);
              case EventLoops.INDEX -> new BackgroundEventLoop(deferring(name), pacer);
              case EventLoops.RING, EventLoops.FEED, EventLoops.DIRECTORY, EventLoops.HOME ->
                  preferred(name);
              default ->
                  new ThreadEventLoop(
                      name, Thread.ofPlatform().name(name).factory(), pacer::startTask);
            },
        cores);
  }

  /** A loop with a low priority. */
  public static ThreadEventLoop deferring(String name) {
    return deferring(name, null);
  }

  private static ThreadEventLoop deferring(String name, @Nullable Supplier<LongSupplier> pacer) {
    return new ThreadEventLoop(name, ThreadPriorities.low(Thread.ofPlatform().name(name)), pacer);
  }

  private static ThreadEventLoop preferred(String name) {
    return new ThreadEventLoop(name, ThreadPriorities.high(Thread.ofPlatform().name(name)), null);
  }

  @Override
  public long nowMillis() {
    return System.nanoTime() / 1_000_000;
  }

  @Override
  public Runnable goFirst() {
    return ThreadPriorities.goFirst();
  }

  @Override
  public LongSupplier startBackgroundStep() {
    LongSupplier sleepNanos = pacer == null ? () -> 0 : pacer.get();
    return () -> TimeUnit.NANOSECONDS.toMillis(sleepNanos.getAsLong());
  }

  @Override
  public double coreFill() {
    return ThreadPriorities.SHARE_ONE_CORE ? USE.cores(System.nanoTime()) : 0;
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
      throw FatalExit.because("a task failed on the " + name + " loop", failure);
    }
  }
}
