package io.ringstream.controller.client;

import io.ringstream.api.Refusal;
import io.ringstream.controller.protocol.ControllerMessages.ClusterTime;
import java.time.Instant;
import java.time.InstantSource;
import java.util.function.LongSupplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The time of day by a majority of the members' clocks, so that no single clock decides what is
 * old. Each heartbeat's reply brings it, and the monotonic clock carries it on from there. Any
 * thread may read it.
 */
public final class ClusterClock implements InstantSource {
  private static final long CLOSE_MILLIS = 60_000;
  private static final Pattern NOW = Pattern.compile("\\bnow\\b");

  /** The node's own clock is the more exact, as long as it is within a heartbeat's delays. */
  private static final long OWN_WITHIN_MILLIS = 3_000;

  private final InstantSource own;
  private final LongSupplier monotonicMillis;

  /** The cluster's time when the monotonic clock was at 0. */
  private volatile @Nullable ClusterTime origin;

  public ClusterClock(InstantSource own, LongSupplier monotonicMillis) {
    this.own = own;
    this.monotonicMillis = monotonicMillis;
  }

  /** Whether two clocks that show those times agree. */
  public static boolean areClose(long oneMillis, long otherMillis) {
    return Math.abs(oneMillis - otherMillis) <= CLOSE_MILLIS;
  }

  /** A time on which a majority has once agreed is better than a later one without. */
  public void adopt(ClusterTime time) {
    if (time.agreed() || !isAgreed()) {
      origin = new ClusterTime(time.millis() - monotonicMillis.getAsLong(), time.agreed());
    }
  }

  long ownMillis() {
    return own.millis();
  }

  /** Until the controller has told this node a time, it has only its own clock. */
  public boolean isSet() {
    return origin != null;
  }

  public boolean isAgreed() {
    ClusterTime known = origin;
    return known != null && known.agreed();
  }

  /** Throws the refusal, unless a majority has that time, which was read from here a moment ago. */
  public void requireAgreed(long millis) {
    if (!isAgreed() || !areClose(millis, millis())) {
      throw Refusal.unavailable(
          "This depends on the time, and most nodes' clocks do not agree on it. The status names those that differ.");
    }
  }

  /**
   * The same, for a predicate that is compiled as of that time. Only one with {@code now} needs it.
   */
  public void requireAgreedFor(String predicate, long millis) {
    if (NOW.matcher(predicate).find()) {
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
