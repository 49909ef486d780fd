package io.ringstream.predicate;

import io.ringstream.predicate.Quantity.Part;
import java.math.BigInteger;
import java.time.DateTimeException;
import java.time.ZoneId;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;

/**
 * CEL's functions from timestamps and durations to integers, where they depend on a link's time.
 */
final class TimeFunctions {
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

  private TimeFunctions() {}

  /** {@code overload} is the name that CEL's checker gave to this use of {@code function}. */
  static Value apply(String function, String overload, List<Value> arguments) {
    TimeLine line = TimeLine.of(arguments.getFirst());
    ChronoUnit unit = DURATION_UNITS.get(overload);
    if (unit != null) {
      return wholeUnits(line, unit);
    }
    if (!overload.startsWith("timestamp_to_")) {
      throw new Objection("Compare the duration itself, as in now - time > duration(\"500ms\").");
    }
    boolean isReceived = line.equals(TimeLine.RECEIVED);
    if (!line.equals(TimeLine.TIME) && !isReceived) {
      throw new Objection(
          "Shifting a link's time can overflow. Call this on time itself, with a zone if need be,"
              + " as in time.getHours(\"+02:00\").");
    }
    Part part = PARTS.get(function);
    if (part != null) {
      String zone = arguments.size() == 1 ? "UTC" : zone(arguments.getLast());
      return Value.of(
          isReceived ? new Quantity.ReceivedPart(part, zone) : new Quantity.TimePart(part, zone));
    }
    if (function.equals("int")) {
      return new Value.Monotone(line.axis(), millis -> Math.floorDiv(millis, 1000));
    }
    throw new Objection("Compare time itself, as in time < timestamp(\"2026-01-01T00:00:00Z\").");
  }

  private static Value wholeUnits(TimeLine duration, ChronoUnit unit) {
    for (long extreme : List.of(duration.axis().min(), duration.axis().max())) {
      if (duration.nanosAt(extreme).divide(TimeLine.NANOS_PER_SECOND).bitLength() > 62) {
        throw new Objection("This can overflow. Compare the duration itself.");
      }
    }
    return new Value.Monotone(
        duration.axis(), millis -> wholeUnits(duration.nanosAt(millis), unit));
  }

  /** dev.cel rounds towards zero, but for hours and minutes first rounds down to a second. */
  private static long wholeUnits(BigInteger nanos, ChronoUnit unit) {
    BigInteger[] split = nanos.divideAndRemainder(TimeLine.NANOS_PER_SECOND);
    long seconds = split[0].longValueExact();
    if (unit == ChronoUnit.SECONDS) {
      return seconds;
    }
    return (split[1].signum() < 0 ? seconds - 1 : seconds) / unit.getDuration().toSeconds();
  }

  private static String zone(Value name) {
    try {
      return ZoneId.of(name.constant().toString()).getId();
    } catch (DateTimeException unknown) {
      throw new Objection("Unknown time zone. Write one like \"Europe/Paris\" or \"+02:00\".");
    }
  }
}
