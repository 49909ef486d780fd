package io.ringstream.platform.loop;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Phaser;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SpinningLoopTest {
  private static final long HOUR_MILLIS = 3_600_000;

  private final ManualEventLoop watched = new ManualEventLoop();
  private final ManualEventLoop own = new ManualEventLoop();
  private long cpuNanos;

  @Test
  void threadsThatWaitForEachOtherStopTheNode() throws InterruptedException {
    EventLoopWatchdog.watchForDeadlocks(own);
    own.runFor(120_000);
    List<Lock> locks = List.of(new ReentrantLock(), new ReentrantLock());
    var bothHold = new Phaser(2);
    List<Thread> threads =
        Stream.of(locks, locks.reversed())
            .map(order -> Thread.ofPlatform().daemon().start(() -> take(order, bothHold)))
            .toList();
    while (ManagementFactory.getThreadMXBean().findDeadlockedThreads() == null) {
      Thread.sleep(1);
    }

    try {
      assertThatThrownBy(() -> own.runFor(120_000)).hasMessageContaining("deadlocked");
    } finally {
      threads.forEach(Thread::interrupt);
    }
  }

  private static void take(List<Lock> order, Phaser bothHold) {
    order.getFirst().lock();
    bothHold.arriveAndAwaitAdvance();
    try {
      order.getLast().lockInterruptibly();
    } catch (InterruptedException _) {
      // The test is over.
    }
  }

  @Test
  void onlyALoopThatBurnsTheCoreAndGetsNowhereStopsTheNode() {
    EventLoopWatchdog.watchForSpinning("feed", watched, own, () -> cpuNanos);
    own.runFor(HOUR_MILLIS);
    for (int minute = 0; minute < 60; minute++) {
      cpuNanos += Duration.ofMinutes(1).toNanos();
      watched.runFor(0);
      own.runFor(60_000);
    }

    cpuNanos += Duration.ofMinutes(11).toNanos();

    assertThatThrownBy(() -> own.runFor(60_000)).hasMessageContaining("the feed loop has spun");
  }
}
