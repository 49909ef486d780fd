package io.ringstream.predicate;

import java.math.BigInteger;
import java.time.Duration;
import java.time.Instant;

/**
 * A timestamp or duration of {@code timeSlope * timeMillis + receivedSlope * receivedMillis +
 * offset} nanoseconds. The arithmetic is exact, so it neither rounds nor overflows.
 */
record TimeLine(BigInteger timeSlope, BigInteger receivedSlope, BigInteger offset) {
  static final BigInteger NANOS_PER_SECOND = BigInteger.valueOf(1_000_000_000);

  private static final BigInteger NANOS_PER_MILLI = BigInteger.valueOf(1_000_000);

  static final TimeLine TIME = new TimeLine(NANOS_PER_MILLI, BigInteger.ZERO, BigInteger.ZERO);
  static final TimeLine RECEIVED = new TimeLine(BigInteger.ZERO, NANOS_PER_MILLI, BigInteger.ZERO);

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
    return new TimeLine(
        BigInteger.ZERO, BigInteger.ZERO, nanos.add(BigInteger.valueOf(duration.toNanosPart())));
  }

  TimeLine plus(TimeLine other) {
    return new TimeLine(
        timeSlope.add(other.timeSlope),
        receivedSlope.add(other.receivedSlope),
        offset.add(other.offset));
  }

  TimeLine minus(TimeLine other) {
    return plus(
        new TimeLine(
            other.timeSlope.negate(), other.receivedSlope.negate(), other.offset.negate()));
  }

  /** The one quantity of a link on which this depends. */
  TimeAxis axis() {
    if (receivedSlope.signum() == 0) {
      return TimeAxis.TIME;
    }
    if (timeSlope.signum() == 0) {
      return TimeAxis.RECEIVED;
    }
    if (timeSlope.add(receivedSlope).signum() == 0) {
      return TimeAxis.DELAY;
    }
    throw new Objection(
        "Test time and received apart, or their difference, as in received - time > duration(\"1h\").");
  }

  /** Its value when its {@link #axis} has that value. */
  BigInteger nanosAt(long millis) {
    BigInteger slope = axis() == TimeAxis.TIME ? timeSlope : receivedSlope;
    return slope.multiply(BigInteger.valueOf(millis)).add(offset);
  }
}
