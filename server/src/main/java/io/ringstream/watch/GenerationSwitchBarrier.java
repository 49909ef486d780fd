package io.ringstream.watch;

import io.ringstream.model.Label;
import io.ringstream.platform.loop.EventLoop;
import java.util.Optional;

/**
 * Decides when one job may switch to its generation, as far as the watches are concerned.
 *
 * <p>A job takes effect at watermark W + 1 only if both generations have been checked at exactly W.
 * The check of the old one has committed every alert that its graph will ever justify. The check of
 * the new one says which names the job ends, and their bits are cleared by the log entry that
 * switches. That condition involves no clock, and nothing is left to do after the switch.
 *
 * <p>The clock only serves progress. The condition cannot become true while the watermark moves, so
 * the barrier holds the watermark: batches are still saved and questions answered, and only
 * acknowledgements wait. A hold begins only when both rings have caught up, and it ends well within
 * a batch's deadline. One that runs out is released without a switch, and is tried again later. If
 * the checks keep failing, the job goes ahead without them and says so, because a forest that
 * cannot answer must not stop a cut, which may be the remedy.
 */
public final class GenerationSwitchBarrier {
  /** A ring that lags by more than this would leave too little of a hold for the check. */
  public static final long MAX_LAG_MILLIS = 1_000;

  static final long HOLD_MILLIS = 2_500;

  /** How long one attempt may slow the senders down, so that the rings catch up. */
  static final long CATCH_UP_MILLIS = 10_000;

  /**
   * How long senders are left alone after a hold that ran out, and half as long after a failed
   * catch-up.
   */
  static final long REST_MILLIS = 10_000;

  /**
   * If that many attempts in a row fail while both rings answer, the network is too slow for a
   * check to fit into a hold. The job then settles for checks that are a few seconds old.
   */
  static final int MAX_ATTEMPTS = 3;

  /** If no pass ends for this long, the rings count as not answering. */
  private static final long MAX_SILENCE_MILLIS = 30_000;

  /** This much time in which running rings lag does not count towards the limits below. */
  static final long BACKLOG_WAIT_MILLIS = 600_000;

  /** How long a job waits for a serving forest of which a part is lost. */
  static final long LOST_FOREST_WAIT_MILLIS = 60_000;

  /** How long a job that is ready waits for the check of the old generation. */
  static final long OLD_GENERATION_WAIT_MILLIS = 120_000;

  /** How long a job that is ready waits for the check of the new generation. */
  static final long NEW_GENERATION_WAIT_MILLIS = 180_000;

  /** A longer time between two calls means that the job was not ready, and does not count. */
  private static final long MAX_STEP_MILLIS = 1_000;

  private final long generation;
  private final WatchEvaluator evaluator;
  private final NextGenerationCheck next;
  private final EventLoop loop;
  private long lastCallMillis;
  private long waitedMillis;
  private long backlogMillis;
  private long catchUpUntilMillis = Long.MIN_VALUE;
  private long holdUntilMillis = Long.MIN_VALUE;
  private long nextAttemptMillis = Long.MIN_VALUE;
  private int attempts;

  // When both checks have passed this watermark, it moves on to the newest one.
  private long recentWatermark;
  private long answeredMillis;

  /** The state of a generation's forest. Holding the watermark helps only if it has caught up. */
  public enum Forest {
    CAUGHT_UP,
    BEHIND,
    RECOVERING,
    LOST;

    boolean isRunning() {
      return this == CAUGHT_UP || this == BEHIND;
    }
  }

  /**
   * Permission to switch at the next watermark, in an entry that contains {@code ended}.
   *
   * @param oldChecked if not, a match that existed only just before the switch may have no alert
   * @param newChecked if not, a name that the job leaves matching may alert once more
   */
  public record Permit(WatchLogRecord.EndedByJob ended, boolean oldChecked, boolean newChecked) {}

  /** {@code generation} is the one that the job builds, and {@code key} fingerprints names. */
  public GenerationSwitchBarrier(
      long generation, Label key, WatchEvaluator evaluator, GroupLookup lookup, EventLoop loop) {
    this.generation = generation;
    this.evaluator = evaluator;
    this.next = new NextGenerationCheck(generation, key, lookup, loop);
    this.loop = loop;
    this.lastCallMillis = loop.nowMillis();
    this.answeredMillis = lastCallMillis;
  }

  public long generation() {
    return generation;
  }

  /** Whether the next round must give no watermark to new links. */
  public boolean holdsWatermark() {
    return loop.nowMillis() < holdUntilMillis;
  }

  /** Whether ingest should be slowed down until the rings lag less. */
  public boolean awaitsCatchUp() {
    return loop.nowMillis() < catchUpUntilMillis;
  }

  /** Called again and again while the job is ready, with the state of the round being decided. */
  public Optional<Permit> trySwitch(
      WatchState state, long watermark, Forest serving, Forest building) {
    countTime(
        serving == Forest.BEHIND || (serving == Forest.CAUGHT_UP && building == Forest.BEHIND));
    boolean oldChecked = evaluator.hasChecked(state, watermark);
    boolean newChecked = next.isExactAt(state, watermark);
    boolean waitsForOld = !oldChecked && !givesUpOnOldGeneration(serving);
    boolean waitsForNew = !newChecked && waitedMillis < NEW_GENERATION_WAIT_MILLIS;
    boolean checksAreRecent =
        (oldChecked || evaluator.hasPassed(recentWatermark))
            && (newChecked || next.hasPassed(recentWatermark));
    if (checksAreRecent) {
      recentWatermark = watermark;
      answeredMillis = loop.nowMillis();
    }
    if (loop.nowMillis() - answeredMillis > MAX_SILENCE_MILLIS
        || !serving.isRunning()
        || !building.isRunning()) {
      attempts = 0;
    }
    boolean settles = attempts > MAX_ATTEMPTS || (attempts == MAX_ATTEMPTS && !isAttempting());
    if ((!waitsForOld && !waitsForNew) || (settles && checksAreRecent)) {
      return Optional.of(new Permit(next.ended(state), oldChecked, newChecked));
    }
    attempt(waitsForOld && serving != Forest.CAUGHT_UP ? serving : building);
    if (holdsWatermark()) {
      evaluator.hurry(watermark);
      next.hurry(watermark);
    }
    if (waitsForNew) {
      next.refresh(state, watermark);
    }
    return Optional.empty();
  }

  /** An attempt first has the rings catch up, if they must, and then holds the watermark once. */
  private void attempt(Forest worst) {
    long now = loop.nowMillis();
    if (worst == Forest.CAUGHT_UP && (now >= nextAttemptMillis || awaitsCatchUp())) {
      attempts += awaitsCatchUp() ? 0 : 1;
      catchUpUntilMillis = now;
      holdUntilMillis = now + HOLD_MILLIS;
      nextAttemptMillis = holdUntilMillis + REST_MILLIS;
    } else if (worst == Forest.BEHIND && now >= nextAttemptMillis) {
      attempts++;
      catchUpUntilMillis = now + CATCH_UP_MILLIS;
      nextAttemptMillis = catchUpUntilMillis + REST_MILLIS / 2;
    }
  }

  private boolean isAttempting() {
    return holdsWatermark() || awaitsCatchUp();
  }

  private void countTime(boolean isBacklog) {
    long stepMillis = Math.min(MAX_STEP_MILLIS, loop.nowMillis() - lastCallMillis);
    lastCallMillis = loop.nowMillis();
    if (isBacklog && backlogMillis < BACKLOG_WAIT_MILLIS) {
      backlogMillis += stepMillis;
    } else {
      waitedMillis += stepMillis;
    }
  }

  private boolean givesUpOnOldGeneration(Forest serving) {
    return waitedMillis >= OLD_GENERATION_WAIT_MILLIS
        || (serving == Forest.LOST && evaluator.stalledMillis() >= LOST_FOREST_WAIT_MILLIS);
  }
}
