package io.ringstream.cli.send;

import java.time.Duration;
import java.util.Optional;

/**
 * Whether a cluster will know a batch that an earlier run left open for a retry. It does so for the
 * same token, and for a week.
 */
public final class Retries {
  public static final String OPTION = "--resend-open-batches";
  public static final String DESCRIPTION =
      "Send a batch that was left open under another secret, or over a week ago. It may count twice.";
  public static final String ADVICE = " To send them all the same, add " + OPTION + ".";
  public static final String TOO_OLD =
      " may have been saved over a week ago. If so, they count twice when they are sent again.";

  private static final Duration REMEMBERED_FOR = Duration.ofDays(7);

  private Retries() {}

  /**
   * The rest of a sentence about the batch's records, if they could count twice.
   *
   * @param madeMillis 0 if it was not recorded
   */
  public static Optional<String> risk(String tokenThen, long madeMillis, String tokenNow) {
    if (!tokenThen.equals(tokenNow)) {
      return Optional.of(
          " may have been saved with another secret. They count once with that secret or a newer one of its token, and may count twice under another token.");
    }
    return isTooOld(madeMillis) ? Optional.of(TOO_OLD) : Optional.empty();
  }

  public static boolean isTooOld(long madeMillis) {
    return madeMillis > 0 && System.currentTimeMillis() - madeMillis > REMEMBERED_FOR.toMillis();
  }
}
