package io.ringstream.cli.terminal;

import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;

/** While this is open, Ctrl-C or SIGTERM lets the command tidy up before the process ends. */
public final class CtrlC implements AutoCloseable {
  private static final Duration TIDYING_LIMIT = Duration.ofSeconds(40);

  private final CountDownLatch tidy = new CountDownLatch(1);

  private CtrlC() {}

  /** {@code stop} must make the command come to an end, and so close this. */
  public static CtrlC calls(Runnable stop) {
    var guard = new CtrlC();
    Runtime.getRuntime().addShutdownHook(new Thread(() -> guard.hold(stop)));
    return guard;
  }

  /** For a command that has nothing to tidy, and only has a last word to say. */
  public static CtrlC says(Runnable lastWord) {
    var guard = new CtrlC();
    Runnable sayAndLeave =
        () -> {
          lastWord.run();
          guard.close();
        };
    Runtime.getRuntime().addShutdownHook(new Thread(() -> guard.hold(sayAndLeave)));
    return guard;
  }

  @Override
  public void close() {
    tidy.countDown();
  }

  private void hold(Runnable stop) {
    try {
      if (tidy.getCount() > 0) {
        stop.run();
        tidy.await(TIDYING_LIMIT.toSeconds(), TimeUnit.SECONDS);
      }
    } catch (InterruptedException interrupt) {
      Thread.currentThread().interrupt();
    }
  }
}
