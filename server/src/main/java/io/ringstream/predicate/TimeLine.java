package io.ringstream.predicate;

import static io.ringstream.api.Link.MAX_TIME_MILLIS;
import static io.ringstream.api.Link.MIN_TIME_MILLIS;

import java.math.BigInteger;
import java.time.Duration;
import java.time.Instant;
import java.util.function.LongPredicate;

/**
 * A timestamp or duration of {@code slope * timeMillis + offset} nanoseconds. The arithmetic is
 * exact, so it neither rounds nor overflows.
 */
record TimeLine(BigInteger slope, BigInteger offset) {
  static final BigInteger NANOS_PER_SECOND = BigInteger.valueOf(1_000_000_000);

  static final TimeLine TIME = new TimeLine(BigInteger.valueOf(1_000_000), BigInteger.ZERO);

  static boolean describes(Value value) {
    return value instanceof Value.Timed
        || value instanceof Value.Known(Instant _)
        || value instanceof Value.Known(Duration _);
  }

  static TimeLine of(Value value) {
    return switch (value) {
      case Value.Timed(TimeLine line) -> line;
      case Value.Known(Instant instant) -> of(Duration.between(Instant.EPOCH, instant));
      case Value.Known(Duration duration) -> of(duration);
      default -> throw new Objection("This needs a timestamp or a duration.");
    };
  }

  private static TimeLine of(Duration duration) {
    BigInteger nanos = BigInteger.valueOf(duration.toSeconds()).multiply(NANOS_PER_SECOND);
    return new TimeLine(BigInteger.ZERO, nanos.add(BigInteger.valueOf(duration.toNanosPart())));
  }

  TimeLine plus(TimeLine other) {
    return new TimeLine(slope.add(other.slope), offset.add(other.offset));
  }

  TimeLine minus(TimeLine other) {
    return new TimeLine(slope.subtract(other.slope), offset.subtract(other.offset));
  }

  BigInteger nanosAt(long timeMillis) {
    return slope.multiply(BigInteger.valueOf(timeMillis)).add(offset);
  }

  /**
   * The formula for a test on a link's time whose outcome changes at most once, found by halving.
   */
  static Formula threshold(LongPredicate test) {
    boolean atFirst = test.test(MIN_TIME_MILLIS);
    if (test.test(MAX_TIME_MILLIS) == atFirst) {
      return new Formula.Constant(atFirst);
    }
    long unchanged = MIN_TIME_MILLIS;
    long changed = MAX_TIME_MILLIS;
    while (changed - unchanged > 1) {
      long middle = unchanged + (changed - unchanged) / 2;
      if (test.test(middle) == atFirst) {
        unchanged = middle;
      } else {
        changed = middle;
      }
    }
    Formula before = new Formula.Before(changed);
    return atFirst ? before : Logic.not(before);
  }
}
