package io.ringstream.predicate.compile;

import io.ringstream.predicate.IntExpr;
import io.ringstream.predicate.IntExpr.Part;
import io.ringstream.predicate.ZoneOffsets;
import java.math.BigInteger;
import java.time.DateTimeException;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;

/**
 * Translates CEL's functions from timestamps and durations to integers, where they depend on a
 * link's time.
 */
final class TimeFunctionTranslator {
  private static final Map<String, Part> PARTS =
      Map.of(
          "getFullYear", Part.YEAR,
          "getMonth", Part.MONTH,
          "getDayOfYear", Part.DAY_OF_YEAR,
          "getDayOfMonth", Part.DAY_OF_MONTH,
          "getDate", Part.DATE,
          "getDayOfWeek", Part.DAY_OF_WEEK,
          "getHours", Part.HOUR,
          "getMinutes", Part.MINUTE,
          "getSeconds", Part.SECOND,
          "getMilliseconds", Part.MILLISECOND);

  private static final Map<String, ChronoUnit> DURATION_UNITS =
      Map.of(
          "duration_to_hours", ChronoUnit.HOURS,
          "duration_to_minutes", ChronoUnit.MINUTES,
          "duration_to_seconds", ChronoUnit.SECONDS);

  private TimeFunctionTranslator() {}

  /** {@code overload} is the name that CEL's checker gave to this use of {@code function}. */
  static SymbolicValue apply(String function, String overload, List<SymbolicValue> arguments) {
    LinearTime line = LinearTime.of(arguments.getFirst());
    ChronoUnit unit = DURATION_UNITS.get(overload);
    if (unit != null) {
      return wholeUnits(line, unit);
    }
    if (!overload.startsWith("timestamp_to_")) {
      throw new UnsupportedExpression(
          "Compare the duration itself, as in now - time > duration(\"500ms\").");
    }
    boolean isReceived = line.equals(LinearTime.RECEIVED);
    if (!line.equals(LinearTime.TIME) && !isReceived) {
      throw new UnsupportedExpression(
          "Shifting a link's time can overflow. Call this on time itself, with a zone if need be,"
              + " as in time.getHours(\"+02:00\").");
    }
    Part part = PARTS.get(function);
    if (part != null) {
      ZoneId zone = arguments.size() == 1 ? ZoneId.of("UTC") : zone(arguments.getLast());
      boolean isOffset = zone instanceof ZoneOffset || zone.getId().equals("UTC");
      ZoneOffsets offsets = isOffset ? null : ZoneOffsets.of(zone.getRules());
      return SymbolicValue.of(
          isReceived
              ? new IntExpr.ReceivedPart(part, zone.getId(), offsets)
              : new IntExpr.TimePart(part, zone.getId(), offsets));
    }
    if (function.equals("int")) {
      return new SymbolicValue.Monotone(line.axis(), millis -> Math.floorDiv(millis, 1000));
    }
    throw new UnsupportedExpression(
        "Compare time itself, as in time < timestamp(\"2026-01-01T00:00:00Z\").");
  }

  private static SymbolicValue wholeUnits(LinearTime duration, ChronoUnit unit) {
    for (long extreme : List.of(duration.axis().min(), duration.axis().max())) {
      if (duration.nanosAt(extreme).divide(LinearTime.NANOS_PER_SECOND).bitLength() > 62) {
        throw new UnsupportedExpression("This can overflow. Compare the duration itself.");
      }
    }
    return new SymbolicValue.Monotone(
        duration.axis(), millis -> wholeUnits(duration.nanosAt(millis), unit));
  }

  /** dev.cel rounds towards zero, but for hours and minutes first rounds down to a second. */
  private static long wholeUnits(BigInteger nanos, ChronoUnit unit) {
    BigInteger[] split = nanos.divideAndRemainder(LinearTime.NANOS_PER_SECOND);
    long seconds = split[0].longValueExact();
    if (unit == ChronoUnit.SECONDS) {
      return seconds;
    }
    return (split[1].signum() < 0 ? seconds - 1 : seconds) / unit.getDuration().toSeconds();
  }

  private static ZoneId zone(SymbolicValue name) {
    try {
      return ZoneId.of(name.constant().toString());
    } catch (DateTimeException unknown) {
      throw new UnsupportedExpression(
          "Unknown time zone. Write one like \"Europe/Paris\" or \"+02:00\".");
    }
  }
}
