package io.ringstream.platform.loop;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Uninterruptibles;
import io.ringstream.platform.config.StartupException;
import io.ringstream.platform.disk.NewerFormatException;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Halts the process at once. The disk is always recoverable after a crash, so no clean-up is
 * needed.
 */
public final class FatalExit {
  private static final Logger LOG = LoggerFactory.getLogger(FatalExit.class);
  private static final Duration MAX_REPORT_TIME = Duration.ofSeconds(10);

  private FatalExit() {}

  /**
   * Never returns; the return type only lets callers write {@code throw FatalExit.because(...)}.
   */
  public static Error because(String why, Throwable cause) {
    for (Throwable link : Throwables.getCausalChain(cause)) {
      if (link instanceof NewerFormatException newer) {
        throw refusing(newer.sentence());
      } else if (link instanceof StartupException refusal) {
        throw refusing(String.valueOf(refusal.getMessage()));
      }
    }
    halt(1, () -> LOG.error("Stopping, because {}", why, cause));
    return new AssertionError(why, cause);
  }

  /** For when starting again would not help. The exit status says so, as at start-up. */
  public static Error refusing(String sentence) {
    halt(2, () -> LogOutput.endWith(sentence));
    return new AssertionError(sentence);
  }

  /** The report may block or fail, and must not keep the process alive. */
  private static void halt(int status, Runnable report) {
    try {
      Thread.ofPlatform()
          .daemon()
          .name("fatal-exit")
          .start(
              () -> {
                Uninterruptibles.sleepUninterruptibly(MAX_REPORT_TIME);
                Runtime.getRuntime().halt(status);
              });
    } finally {
      report.run();
      LogOutput.drain();
      Runtime.getRuntime().halt(status);
    }
  }
}
