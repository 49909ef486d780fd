package io.ringstream.controller.state;

import io.ringstream.api.Policy;
import io.ringstream.api.PredicateText;
import java.time.Duration;
import java.util.Collection;

/**
 * How far the cluster's time has been checked against a clock outside it. From inside, five days of
 * downtime look the same as clocks that came back five days ahead.
 *
 * @param seenMillis a recent time of the cluster, or 0 before it has had one
 */
public record TimeTrust(Level level, long seenMillis) {
  public static final TimeTrust OF_NEW_CLUSTER = new TimeTrust(Level.UNCHECKED, 0);

  /** Releases before 0.3 did not record when the controller last ran. */
  static final TimeTrust AFTER_UPGRADE = new TimeTrust(Level.UPGRADED, 0);

  /** Two times that are no further apart than this count as the same. */
  public static final Duration TOLERANCE = Duration.ofMinutes(10);

  /** What is known about the time. */
  public enum Level {
    /** It has run steadily since the first start. Intervals are right, but the date may not be. */
    UNCHECKED,
    /** It has run steadily since an admin's clock agreed with it. */
    CONFIRMED,
    /** It has had a gap since then, so not even intervals are sure. */
    INTERRUPTED,
    /** No gap is known, but a release before 0.3 may have had one. */
    UPGRADED
  }

  public static boolean agree(long oneMillis, long otherMillis) {
    return Math.abs(oneMillis - otherMillis) <= TOLERANCE.toMillis();
  }

  /** What is known once the cluster's time reads {@code nowMillis}. */
  public TimeTrust at(long nowMillis) {
    boolean isSteady = seenMillis == 0 || agree(seenMillis, nowMillis);
    return new TimeTrust(isSteady ? level : Level.INTERRUPTED, nowMillis);
  }

  /**
   * Whether a wrong clock could make that policy delete too much, under holds with those
   * predicates. Aging spares links by the interval since their arrival, so it needs no date.
   */
  public boolean stops(Policy policy, Collection<String> holds) {
    boolean needsDate =
        holds.stream().anyMatch(PredicateText::usesNow)
            || (policy instanceof Policy.Schedule schedule
                && PredicateText.usesNow(schedule.drop()));
    return switch (level) {
      case CONFIRMED -> false;
      case UNCHECKED -> needsDate;
      case INTERRUPTED, UPGRADED -> needsDate || policy instanceof Policy.Aging;
    };
  }
}
