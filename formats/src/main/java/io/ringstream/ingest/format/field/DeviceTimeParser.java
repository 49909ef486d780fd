package io.ringstream.ingest.format.field;

import com.google.common.base.CharMatcher;
import io.ringstream.api.SenderFact;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Parses the times that devices write, which may lack a zone or, as in syslog, a year. The zone
 * that a record gives comes before the stated one, and none is guessed.
 *
 * @param statedZone the zone that the sender has stated for times without one
 * @param sender the name of its token
 */
public record DeviceTimeParser(@Nullable ZoneId statedZone, long nowMillis, String sender) {
  private static final List<String> MONTHS =
      List.of("Jan", "Feb", "Mar", "Apr", "May", "Jun", "Jul", "Aug", "Sep", "Oct", "Nov", "Dec");
  private static final Pattern WITH_MONTH_NAME =
      Pattern.compile(
          "([A-Z][a-z]{2}) {1,2}(\\d\\d?)(?: (\\d{4}))? (\\d\\d:\\d\\d:\\d\\d(?:\\.\\d{1,9})?)(?: ?([A-Z+-]\\S{0,40}))?");
  private static final Pattern ZONE_NAME = Pattern.compile("(?![AP]M$)[A-Z]\\S{0,40}");
  private static final CharMatcher OF_FRACTION = CharMatcher.anyOf(".0123456789");
  private static final int LOCAL_CHARS = "2026-01-01 00:00:00".length();
  private static final int FIRST_COLON = "2026-01-01 00".length();

  /** Unlike CDT or BST, each of these means one offset. */
  private static final Map<String, String> SUMMER_ZONES =
      Map.of("WEST", "+01", "CEST", "+02", "EEST", "+03", "EDT", "-04", "MDT", "-06", "PDT", "-07");

  /** In the hour that repeats in autumn, these mean the second one. */
  private static final Set<String> WINTER_ZONES =
      Set.of("WET", "CET", "EET", "EST", "CST", "MST", "PST");

  private static final Pattern WITH_OFFSET =
      Pattern.compile("\\d{4}-\\d\\d-\\d\\dT[\\d:.]++([+-](?!00:?00)\\d\\d:?\\d\\d)");
  private static final Pattern OF_UTC = Pattern.compile("(?i:(?<!o)utc|gmt)(?! ?[+-])");

  /** A device writes its record and syslog's head within this time of each other. */
  private static final long SAME_CLOCK_MILLIS = 120_000;

  /** The parser for a record that names this zone beside its times. Any other text is no zone. */
  public DeviceTimeParser inOwnZone(String name) {
    try {
      return name.isEmpty()
          ? this
          : new DeviceTimeParser(ZoneId.of(name, SUMMER_ZONES), nowMillis, sender);
    } catch (DateTimeException unknown) {
      return this;
    }
  }

  /** The parser for the times under a title or key, which may be one such as UtcTime. */
  public DeviceTimeParser under(String title) {
    return OF_UTC.matcher(title).find() ? inOwnZone("Z") : this;
  }

  /** Returns the first time whose zone is known. One from an unset clock counts only if all are. */
  public long firstOf(List<String> times) throws BadRecordException {
    Long latest = null;
    boolean lacksZone = false;
    for (String time : times) {
      Long millis;
      try {
        millis = withOffsetOfTwin(time, times.getLast()).parse(time);
      } catch (BadRecordException broken) {
        if (lacksZone) {
          break; // With a zone, an earlier time would have counted.
        }
        throw broken;
      }
      if (millis == null) {
        lacksZone = true;
      } else if (millis >= TimestampParser.FIRST_LIKELY_MILLIS) {
        return TimestampParser.inRange(millis);
      } else if (latest == null || millis > latest) {
        latest = millis;
      }
    }
    if (lacksZone) {
      throw SenderFact.TIME_ZONE.missing(sender);
    } else if (latest == null) {
      throw new BadRecordException("time is missing");
    }
    return TimestampParser.inRange(latest);
  }

  /** If another of the record's times shows the same clock with its offset, that is the zone. */
  private DeviceTimeParser withOffsetOfTwin(String time, String other) {
    if (other.length() <= LOCAL_CHARS || other.equals(time)) {
      return this;
    }
    Matcher offset = WITH_OFFSET.matcher(other);
    if (!offset.matches()) {
      return this;
    }
    try {
      DeviceTimeParser own = inOwnZone(offset.group(1));
      Long millis = own.parse(time);
      return millis != null && Math.abs(millis - TimestampParser.ofLog(other)) <= SAME_CLOCK_MILLIS
          ? own
          : this;
    } catch (BadRecordException _) {
      return this;
    }
  }

  /** Whether it is shaped like RFC 3339 without a zone. */
  public static boolean isLocal(String time) {
    return time.length() >= LOCAL_CHARS
        && time.charAt(FIRST_COLON) == ':'
        && OF_FRACTION.matchesAllOf(time.substring(LOCAL_CHARS));
  }

  /**
   * Rewrites a {@linkplain #isLocal local} time in UTC, or refuses the batch if no zone is stated.
   * Any other text stays as it is.
   */
  public String zoned(String time) throws BadRecordException {
    return isLocal(time) ? Instant.ofEpochMilli(firstOf(List.of(time))).toString() : time;
  }

  private @Nullable Long parse(String time) throws BadRecordException {
    if (Character.isLetter(time.charAt(0))) {
      Matcher parts = WITH_MONTH_NAME.matcher(time);
      if (parts.matches() && MONTHS.contains(parts.group(1))) {
        return withMonthName(parts);
      }
    }
    if (isLocal(time)) {
      return inZone(time, null);
    }
    int space = time.indexOf(' ', LOCAL_CHARS);
    if (space > 0
        && isLocal(time.substring(0, space))
        && ZONE_NAME.matcher(time).region(space + 1, time.length()).matches()) {
      return inZone(time.substring(0, space), time.substring(space + 1));
    }
    return TimestampParser.ofLog(time.replace(" +", "+").replace(" -", "-"));
  }

  private @Nullable Long withMonthName(Matcher parts) throws BadRecordException {
    int month = MONTHS.indexOf(parts.group(1)) + 1;
    int day = Integer.parseInt(parts.group(2));
    int year = parts.group(3) == null ? latestYearOf(month, day) : Integer.parseInt(parts.group(3));
    try {
      return inZone(LocalDate.of(year, month, day) + "T" + parts.group(4), parts.group(5));
    } catch (DateTimeException e) {
      throw new BadRecordException("time has a date that does not exist");
    }
  }

  /** A device's date can be ahead of the cluster's, by its zone and its clock. */
  private int latestYearOf(int month, int day) {
    LocalDate last =
        LocalDate.ofInstant(Instant.ofEpochMilli(nowMillis), ZoneOffset.UTC).plusDays(2);
    boolean isAhead =
        month > last.getMonthValue()
            || (month == last.getMonthValue() && day > last.getDayOfMonth());
    return last.getYear() - (isAhead ? 1 : 0);
  }

  /** An abbreviation such as CST means several zones, so the JDK knows none by it. */
  private @Nullable ZoneId zoneNamed(@Nullable String name, int year) throws BadRecordException {
    try {
      return name == null ? statedZone : ZoneId.of(name, SUMMER_ZONES);
    } catch (DateTimeException unknown) {
      return statedZone == null || name == null
          ? statedZone
          : ZoneAbbreviations.meaning(name, statedZone, year);
    }
  }

  private @Nullable Long inZone(String local, @Nullable String zoneName) throws BadRecordException {
    // First, so that a time which no zone could mend does not wait for one.
    Instant asIfUtc = Instant.ofEpochMilli(TimestampParser.rfc3339(local + "Z"));
    ZoneId zone = zoneNamed(zoneName, asIfUtc.atZone(ZoneOffset.UTC).getYear());
    if (zone == null) {
      return null;
    }
    ZonedDateTime time = asIfUtc.atZone(ZoneOffset.UTC).withZoneSameLocal(zone);
    boolean isWinter = zoneName != null && WINTER_ZONES.contains(zoneName);
    return (isWinter ? time.withLaterOffsetAtOverlap() : time).toInstant().toEpochMilli();
  }
}
