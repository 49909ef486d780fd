package io.ringstream.platform.loop;

import com.google.common.base.Throwables;
import io.ringstream.platform.config.StartupException;
import io.ringstream.platform.disk.NewerFormatException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Halts the process at once. The disk is always recoverable after a crash, so no clean-up is
 * needed.
 */
public final class FatalExit {
  private static final Logger LOG = LoggerFactory.getLogger(FatalExit.class);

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
    LOG.error("Stopping, because {}", why, cause);
    Runtime.getRuntime().halt(1);
    return new AssertionError(why, cause);
  }

  /** For when starting again would not help. The exit status says so, as at start-up. */
  public static Error refusing(String sentence) {
    System.err.println(sentence);
    Runtime.getRuntime().halt(2);
    return new AssertionError(sentence);
  }
}
