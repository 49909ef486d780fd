package io.ringstream.watch;

import io.ringstream.model.Label;
import io.ringstream.platform.loop.EventLoop;
import java.util.Optional;
import java.util.function.LongPredicate;

/**
 * Decides when one job may switch to its generation, as far as the watches are concerned.
 *
 * <p>A job takes effect at watermark W + 1 only if both generations have been checked at exactly W.
 * The check of the old one has committed every alert that its graph will ever justify. The check of
 * the new one says which names the job ends, and their bits are cleared by the log entry that
 * switches. That condition involves no clock, has no exception, and leaves nothing to do after the
 * switch.
 *
 * <p>The clock only serves progress. The condition cannot become true while the rings move, so the
 * controller freezes them at W for an attempt. Batches are still acknowledged, and fresh questions
 * wait. An attempt that runs out is followed by a rest and then by one twice as long, so a check
 * fits in the end, however slow the network is.
 */
public final class GenerationSwitchBarrier {
  static final long FIRST_ATTEMPT_MILLIS = 3_000;

  /** Longer than a pass over the longest lists can take without a lookup timing out. */
  static final long LONGEST_ATTEMPT_MILLIS = 96_000;

  /** How long questions are left alone after an attempt, and how long one waits for its start. */
  static final long REST_MILLIS = 5_000;

  private final long generation;
  private final WatchEvaluator evaluator;
  private final NextGenerationCheck next;
  private final EventLoop loop;
  private long attemptMillis = FIRST_ATTEMPT_MILLIS;
  private long attemptEndMillis = Long.MIN_VALUE;
  private long nextAttemptMillis;

  /** {@code generation} is the one that the job builds, and {@code key} fingerprints names. */
  public GenerationSwitchBarrier(
      long generation, Label key, WatchEvaluator evaluator, GroupLookup lookup, EventLoop loop) {
    this.generation = generation;
    this.evaluator = evaluator;
    this.next = new NextGenerationCheck(generation, key, lookup, loop);
    this.loop = loop;
    this.nextAttemptMillis = loop.nowMillis();
  }

  public long generation() {
    return generation;
  }

  /** If the job may take effect just after that watermark, what its entry must contain. */
  public Optional<WatchLogRecord.EndedByJob> permit(WatchState state, long watermark) {
    return evaluator.hasChecked(state, watermark) && next.isExactAt(state, watermark)
        ? Optional.of(next.ended(state))
        : Optional.empty();
  }

  /**
   * Goes on reading the muted links if a check is behind in them, and says whether one is. That can
   * take minutes, so it is not done while questions wait for frozen rings.
   */
  public boolean readHistory(WatchState state, long watermark) {
    if (next.isReadingHistory()) {
      next.refresh(state, watermark);
    }
    return next.isReadingHistory() || evaluator.isReadingHistory();
  }

  /**
   * Whether the rings are to be frozen now. Their lag must leave half of the attempt for the check.
   * If it never does, the attempts get longer all the same.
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
      attemptMillis = Math.min(LONGEST_ATTEMPT_MILLIS, 2 * attemptMillis);
    }
    return begins;
  }

  /** Whether the rings may stay frozen. */
  public boolean isAttempting() {
    return loop.nowMillis() < attemptEndMillis;
  }

  /** Drives both checks. Call it again and again while the rings are frozen at that watermark. */
  public void check(WatchState state, long watermark) {
    evaluator.hurry(watermark);
    if (!next.isExactAt(state, watermark)) {
      next.hurry(watermark);
      next.refresh(state, watermark);
    }
  }
}
