package io.ringstream.client;

import java.time.Duration;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Waits for work that the cluster does in the background. */
final class Polling {
  private static final Duration POLL = Duration.ofMillis(200);

  private Polling() {}

  /** Shows each state that it reads to the watcher, and returns the last. */
  static <T> T asLongAs(Predicate<T> isUnfinished, Supplier<T> read, Consumer<T> watcher) {
    while (true) {
      T state = read.get();
      watcher.accept(state);
      if (!isUnfinished.test(state)) {
        return state;
      }
      try {
        Thread.sleep(POLL);
      } catch (InterruptedException interrupt) {
        throw Transport.cancelled();
      }
    }
  }
}
