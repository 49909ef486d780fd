package io.ringstream.watch;

import io.ringstream.platform.loop.EventLoop;
import java.util.function.LongPredicate;

/**
 * Times the freezes for one switch of generations, whose checks cannot succeed while the rings
 * move. Batches are still acknowledged during an attempt, and fresh questions wait. An attempt that
 * runs out is followed by a rest and then by one twice as long, so a check fits in the end, however
 * slow the network is.
 */
public final class FreezeAttempts {
  static final long FIRST_ATTEMPT_MILLIS = 3_000;

  /** Longer than a pass over the longest lists can take without a lookup timing out. */
  static final long LONGEST_ATTEMPT_MILLIS = 96_000;

  /** How long questions are left alone after an attempt, and how long one waits for its start. */
  static final long REST_MILLIS = 5_000;

  private final EventLoop loop;
  private long attemptMillis = FIRST_ATTEMPT_MILLIS;
  private long attemptEndMillis = Long.MIN_VALUE;
  private long nextAttemptMillis;

  public FreezeAttempts(EventLoop loop) {
    this.loop = loop;
    this.nextAttemptMillis = loop.nowMillis();
  }

  /**
   * Whether the rings are to be frozen now. Their lag must leave half of the attempt for the check.
   * If it never does, the next attempt is four times as long: where rings lag, checks are slow too.
   */
  public boolean beginAttempt(LongPredicate lagAtMost) {
    long now = loop.nowMillis();
    if (isAttempting()) {
      // A fault has ended the freeze early.
      attemptEndMillis = now;
      nextAttemptMillis = now + REST_MILLIS;
    }
    boolean begins = now >= nextAttemptMillis && lagAtMost.test(attemptMillis / 2);
    if (begins || now >= nextAttemptMillis + REST_MILLIS) {
      attemptEndMillis = begins ? now + attemptMillis : now;
      nextAttemptMillis = begins ? attemptEndMillis + REST_MILLIS : now;
      attemptMillis = Math.min(LONGEST_ATTEMPT_MILLIS, (begins ? 2 : 4) * attemptMillis);
    }
    return begins;
  }

  /** Whether the rings may stay frozen. */
  public boolean isAttempting() {
    return loop.nowMillis() < attemptEndMillis;
  }
}
