package io.ringstream.predicate.compile;

import java.math.BigInteger;
import java.time.Duration;
import java.time.Instant;

/**
 * A timestamp or duration of {@code timeSlope * timeMillis + receivedSlope * receivedMillis +
 * offset} nanoseconds. The arithmetic is exact, so it neither rounds nor overflows.
 */
record LinearTime(BigInteger timeSlope, BigInteger receivedSlope, BigInteger offset) {
  static final BigInteger NANOS_PER_SECOND = BigInteger.valueOf(1_000_000_000);

  private static final BigInteger NANOS_PER_MILLI = BigInteger.valueOf(1_000_000);

  static final LinearTime TIME = new LinearTime(NANOS_PER_MILLI, BigInteger.ZERO, BigInteger.ZERO);
  static final LinearTime RECEIVED =
      new LinearTime(BigInteger.ZERO, NANOS_PER_MILLI, BigInteger.ZERO);

  static boolean describes(SymbolicValue value) {
    return value instanceof SymbolicValue.Timed
        || value instanceof SymbolicValue.Known(Instant _)
        || value instanceof SymbolicValue.Known(Duration _);
  }

  static LinearTime of(SymbolicValue value) {
    return switch (value) {
      case SymbolicValue.Timed(LinearTime line) -> line;
      case SymbolicValue.Known(Instant instant) -> of(Duration.between(Instant.EPOCH, instant));
      case SymbolicValue.Known(Duration duration) -> of(duration);
      default -> throw new UnsupportedExpression("This needs a timestamp or a duration.");
    };
  }

  private static LinearTime of(Duration duration) {
    BigInteger nanos = BigInteger.valueOf(duration.toSeconds()).multiply(NANOS_PER_SECOND);
    return new LinearTime(
        BigInteger.ZERO, BigInteger.ZERO, nanos.add(BigInteger.valueOf(duration.toNanosPart())));
  }

  LinearTime plus(LinearTime other) {
    return new LinearTime(
        timeSlope.add(other.timeSlope),
        receivedSlope.add(other.receivedSlope),
        offset.add(other.offset));
  }

  LinearTime minus(LinearTime other) {
    return plus(
        new LinearTime(
            other.timeSlope.negate(), other.receivedSlope.negate(), other.offset.negate()));
  }

  /** Returns the one quantity of a link on which this expression depends. */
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
    throw new UnsupportedExpression(
        "Test time and received apart, or their difference, as in received - time > duration(\"1h\").");
  }

  /** Returns the value of this expression when its {@link #axis} is {@code millis}. */
  BigInteger nanosAt(long millis) {
    BigInteger slope = axis() == TimeAxis.TIME ? timeSlope : receivedSlope;
    return slope.multiply(BigInteger.valueOf(millis)).add(offset);
  }
}
