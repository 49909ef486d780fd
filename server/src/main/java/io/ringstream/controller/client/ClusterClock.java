package io.ringstream.controller.client;

import io.ringstream.api.PredicateText;
import io.ringstream.api.Refusal;
import io.ringstream.controller.protocol.ControllerMessages.ClockReading;
import io.ringstream.controller.protocol.ControllerMessages.ClusterTime;
import java.time.Instant;
import java.time.InstantSource;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The time of day by a majority of the members' clocks, so that no single clock decides what is
 * old. Each heartbeat's reply brings it, and the monotonic clock carries it on from there. Any
 * thread may read it.
 *
 * <p>If all clocks of that majority have jumped, nobody can tell whether they went wrong or were
 * put right. No time counts as agreed then, until they jump back or an admin confirms the new one.
 */
public final class ClusterClock implements InstantSource {
  private static final long CLOSE_MILLIS = 60_000;

  /** The node's own clock is the more exact, as long as it is within a heartbeat's delays. */
  private static final long OWN_WITHIN_MILLIS = 3_000;

  private final InstantSource own;
  private final LongSupplier monotonicMillis;

  /** The cluster's time when the monotonic clock was at 0. */
  private volatile @Nullable ClusterTime origin;

  /** The same for the last agreed time, or else for this node's own clock. */
  private volatile long expectedOriginMillis;

  /** The same for this node's own clock, as it was when the controller last told the time. */
  private volatile long ownOriginMillis;

  private volatile boolean isWitness;
  private volatile long lastRunMillis;

  public ClusterClock(InstantSource own, LongSupplier monotonicMillis) {
    this.own = own;
    this.monotonicMillis = monotonicMillis;
    this.expectedOriginMillis = own.millis() - monotonicMillis.getAsLong();
  }

  /** Whether two clocks that show those times agree. */
  public static boolean areClose(long oneMillis, long otherMillis) {
    return Math.abs(oneMillis - otherMillis) <= CLOSE_MILLIS;
  }

  /** A time on which a majority has once agreed is better than a later one without. */
  public void adopt(ClusterTime time) {
    long originMillis = time.millis() - monotonicMillis.getAsLong();
    ownOriginMillis = own.millis() - monotonicMillis.getAsLong();
    if (time.agreed()) {
      expect(time.millis());
    }
    if (time.agreed() || time.jumped() || !isAgreed()) {
      origin = new ClusterTime(originMillis, time.agreed(), time.jumped());
    }
  }

  public ClockReading reading() {
    return new ClockReading(
        own.millis(),
        expectedOriginMillis + monotonicMillis.getAsLong(),
        isWitness,
        lastRunMillis != 0);
  }

  /** At the start, this node's clock was a little later than at the end of its last run. */
  public void followsLastRun(long endMillis) {
    lastRunMillis = endMillis;
  }

  /** When the run that this one follows ended, or 0 if none is known. */
  public long lastRunMillis() {
    return lastRunMillis;
  }

  /** From here on, this node's clock has jumped unless it goes on from that time. */
  public void expect(long nowMillis) {
    expectedOriginMillis = nowMillis - monotonicMillis.getAsLong();
    isWitness = true;
  }

  /** Until the controller has told this node a time, it has only its own clock. */
  public boolean isSet() {
    return origin != null;
  }

  /**
   * False from a jump of this node's clock until the controller next tells the time. The jump may
   * be real: the monotonic clock stands still while a machine is suspended.
   */
  public boolean isCurrent() {
    return isSet() && areClose(own.millis(), ownOriginMillis + monotonicMillis.getAsLong());
  }

  public boolean isAgreed() {
    ClusterTime known = origin;
    return known != null && known.agreed();
  }

  /** Whether most clocks were seen to jump. Too few clocks to agree on a time are no jump. */
  public boolean hasJumped() {
    ClusterTime known = origin;
    return known != null && known.jumped();
  }

  /** Whether a majority agrees on the time, and this node's clock has not jumped since. */
  public boolean isSettled() {
    return isAgreed() && isCurrent();
  }

  /** Throws the refusal, unless a majority has that time, which was read from here a moment ago. */
  public void requireAgreed(long millis) {
    if (!isSettled() || !areClose(millis, millis())) {
      throw Refusal.unavailable(
          "This depends on the time, and most nodes' clocks have jumped, or do not agree on it. The status says what to do.");
    }
  }

  /**
   * The same, for a predicate that is compiled as of that time. Only one with {@code now} needs it.
   */
  public void requireAgreedFor(String predicate, long millis) {
    if (PredicateText.usesNow(predicate)) {
      requireAgreed(millis);
    }
  }

  @Override
  public Instant instant() {
    ClusterTime known = origin;
    Instant local = own.instant();
    if (known == null) {
      return local;
    }
    long millis = known.millis() + monotonicMillis.getAsLong();
    return Math.abs(local.toEpochMilli() - millis) <= OWN_WITHIN_MILLIS
        ? local
        : Instant.ofEpochMilli(millis);
  }
}
