package io.ringstream.predicate.compile;

import java.math.BigInteger;
import java.time.Duration;
import java.time.Instant;

/**
 * A timestamp or duration of {@code timeSlope * timeMillis + receivedSlope * receivedMillis +
 * offset} nanoseconds. The arithmetic is exact, so it neither rounds nor overflows.
 *
 * @param isTimestamp CEL's checker cannot tell this from a duration once the type is {@code dyn}
 */
record LinearTime(
    BigInteger timeSlope, BigInteger receivedSlope, BigInteger offset, boolean isTimestamp) {
  static final BigInteger NANOS_PER_SECOND = BigInteger.valueOf(1_000_000_000);

  private static final BigInteger NANOS_PER_MILLI = BigInteger.valueOf(1_000_000);

  static final LinearTime TIME =
      new LinearTime(NANOS_PER_MILLI, BigInteger.ZERO, BigInteger.ZERO, true);
  static final LinearTime RECEIVED =
      new LinearTime(BigInteger.ZERO, NANOS_PER_MILLI, BigInteger.ZERO, true);

  static boolean describes(SymbolicValue value) {
    return value instanceof SymbolicValue.Timed
        || value instanceof SymbolicValue.Known(Instant _)
        || value instanceof SymbolicValue.Known(Duration _);
  }

  static LinearTime of(SymbolicValue value) {
    return switch (value) {
      case SymbolicValue.Timed(LinearTime line) -> line;
      case SymbolicValue.Known(Instant instant) ->
          of(Duration.between(Instant.EPOCH, instant), true);
      case SymbolicValue.Known(Duration duration) -> of(duration, false);
      default -> throw new UnsupportedExpression("This needs a timestamp or a duration.");
    };
  }

  private static LinearTime of(Duration duration, boolean isTimestamp) {
    BigInteger nanos = BigInteger.valueOf(duration.toSeconds()).multiply(NANOS_PER_SECOND);
    return new LinearTime(
        BigInteger.ZERO,
        BigInteger.ZERO,
        nanos.add(BigInteger.valueOf(duration.toNanosPart())),
        isTimestamp);
  }

  LinearTime plus(LinearTime other) {
    requireDefined(!isTimestamp || !other.isTimestamp);
    return new LinearTime(
        timeSlope.add(other.timeSlope),
        receivedSlope.add(other.receivedSlope),
        offset.add(other.offset),
        isTimestamp || other.isTimestamp);
  }

  LinearTime minus(LinearTime other) {
    requireDefined(isTimestamp || !other.isTimestamp);
    return new LinearTime(
        timeSlope.subtract(other.timeSlope),
        receivedSlope.subtract(other.receivedSlope),
        offset.subtract(other.offset),
        isTimestamp && !other.isTimestamp);
  }

  private static void requireDefined(boolean isDefined) {
    if (!isDefined) {
      throw new UnsupportedExpression("This gives neither a timestamp nor a duration.");
    }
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
