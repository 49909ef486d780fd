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
 * acknowledgements wait. A hold that runs out is released without a switch, and a longer one is
 * tried later. If the checks keep failing, the job goes ahead without them and says so, because a
 * forest that cannot answer must not stop a cut, which may be the remedy.
 */
public final class GenerationSwitchBarrier {
  static final long FIRST_HOLD_MILLIS = 2_000;
  static final long MAX_HOLD_MILLIS = 8_000;

  /** After a hold that ran out, senders get this many times its length without one. */
  static final int PAUSE_FACTOR = 4;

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
  private long holdMillis;
  private long mostLinksFed;
  private long holdUntilMillis = Long.MIN_VALUE;
  private long nextHoldMillis = Long.MIN_VALUE;

  /** The state of the serving forest. Holding the watermark helps only if it is running. */
  public enum ServingForest {
    RUNNING,
    RECOVERING,
    LOST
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
  }

  public long generation() {
    return generation;
  }

  /** Whether the next round must give no watermark to new links. */
  public boolean holdsWatermark() {
    return loop.nowMillis() < holdUntilMillis;
  }

  /**
   * Takes the number of links that both rings have applied. A hold of the greatest length goes on
   * while they work off their lag, or rings that lag by more than that would never be checked. The
   * watermark stands still, so this comes to an end.
   */
  public void ringsHaveFed(long links) {
    if (links > mostLinksFed && holdMillis == MAX_HOLD_MILLIS && holdsWatermark()) {
      holdUntil(Math.max(holdUntilMillis, loop.nowMillis() + MAX_HOLD_MILLIS / 2));
    }
    mostLinksFed = Math.max(mostLinksFed, links);
  }

  /** Called again and again while the job is ready, with the state of the round being decided. */
  public Optional<Permit> trySwitch(WatchState state, long watermark, ServingForest serving) {
    long now = loop.nowMillis();
    waitedMillis += Math.min(MAX_STEP_MILLIS, now - lastCallMillis);
    lastCallMillis = now;
    boolean oldChecked = evaluator.hasChecked(state, watermark);
    boolean newChecked = next.isExactAt(state, watermark);
    boolean waitsForOld = !oldChecked && !givesUpOnOldGeneration(serving);
    boolean waitsForNew = !newChecked && waitedMillis < NEW_GENERATION_WAIT_MILLIS;
    if (!waitsForOld && !waitsForNew) {
      return Optional.of(new Permit(next.ended(state), oldChecked, newChecked));
    }
    if (now >= nextHoldMillis && (!waitsForOld || serving == ServingForest.RUNNING)) {
      holdMillis = Math.clamp(2 * holdMillis, FIRST_HOLD_MILLIS, MAX_HOLD_MILLIS);
      holdUntil(now + holdMillis);
    }
    if (holdsWatermark()) {
      evaluator.hurry(watermark);
    }
    if (waitsForNew) {
      next.refresh(state, watermark);
    }
    return Optional.empty();
  }

  private void holdUntil(long millis) {
    holdUntilMillis = millis;
    nextHoldMillis = millis + PAUSE_FACTOR * holdMillis;
  }

  private boolean givesUpOnOldGeneration(ServingForest serving) {
    return waitedMillis >= OLD_GENERATION_WAIT_MILLIS
        || (serving == ServingForest.LOST && evaluator.stalledMillis() >= LOST_FOREST_WAIT_MILLIS);
  }
}
