package io.ringstream.predicate.compile;

import static io.ringstream.api.Link.MAX_TIME_MILLIS;
import static io.ringstream.api.Link.MIN_TIME_MILLIS;

import io.ringstream.predicate.Formula;
import java.util.function.LongPredicate;

/** A number of milliseconds that every link has, and that a formula can compare with a constant. */
enum TimeAxis {
  TIME,
  RECEIVED,
  /** The link's delay, which is {@code received - time}. */
  DELAY;

  long min() {
    return this == DELAY ? MIN_TIME_MILLIS - MAX_TIME_MILLIS : MIN_TIME_MILLIS;
  }

  long max() {
    return this == DELAY ? MAX_TIME_MILLIS - MIN_TIME_MILLIS : MAX_TIME_MILLIS;
  }

  /**
   * The formula for a test on this number whose outcome changes at most once, found by bisection.
   */
  Formula threshold(LongPredicate test) {
    boolean atFirst = test.test(min());
    if (test.test(max()) == atFirst) {
      return new Formula.Constant(atFirst);
    }
    long unchanged = min();
    long changed = max();
    while (changed - unchanged > 1) {
      long middle = unchanged + (changed - unchanged) / 2;
      if (test.test(middle) == atFirst) {
        unchanged = middle;
      } else {
        changed = middle;
      }
    }
    return atFirst ? below(changed) : BooleanSimplifier.not(below(changed));
  }

  private Formula below(long millis) {
    return switch (this) {
      case TIME -> new Formula.Before(millis);
      case RECEIVED -> new Formula.ReceivedBefore(millis);
      case DELAY -> new Formula.DelayBelow(millis);
    };
  }
}
