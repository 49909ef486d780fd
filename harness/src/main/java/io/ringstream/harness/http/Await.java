package io.ringstream.harness.http;

import java.time.Duration;
import java.util.concurrent.CancellationException;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Bounded waits. The bound is generous: it is there to end a hang, not to test speed. */
public final class Await {
  public static final Duration LIMIT = Duration.ofMinutes(2);
  private static final Duration INTERVAL = Duration.ofMillis(25);

  private Await() {}

  /** Looks again and again, and returns the first sight that satisfies {@code wanted}. */
  public static <T> T until(String what, Supplier<T> look, Predicate<? super T> wanted) {
    return until(what, LIMIT, look, wanted);
  }

  public static <T> T until(
      String what, Duration limit, Supplier<T> look, Predicate<? super T> wanted) {
    long deadlineNanos = System.nanoTime() + limit.toNanos();
    for (T seen = look.get(); ; seen = look.get()) {
      if (wanted.test(seen)) {
        return seen;
      }
      if (System.nanoTime() - deadlineNanos > 0) {
        throw new IllegalStateException(
            "Waited %d s for %s; last saw %s".formatted(limit.toSeconds(), what, seen));
      }
      sleep(INTERVAL);
    }
  }

  public static void sleep(Duration time) {
    try {
      Thread.sleep(time);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new CancellationException("Interrupted");
    }
  }
}
