package io.ringstream.platform.config;

import java.time.Duration;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Parses amounts with units. Invalid text causes an IllegalArgumentException whose message gives a
 * valid example.
 */
public final class UnitParser {
  private static final Pattern AMOUNT = Pattern.compile("(\\d{1,6})([a-z]+)");
  private static final Map<String, Long> BYTES =
      Map.of("k", 1L << 10, "m", 1L << 20, "g", 1L << 30, "t", 1L << 40);
  private static final Map<String, Long> MILLIS =
      Map.of("ms", 1L, "s", 1000L, "m", 60_000L, "h", 3_600_000L, "d", 86_400_000L);

  private UnitParser() {}

  public static long bytes(String text) {
    return amount(text, BYTES, "write a size such as 512m or 2g");
  }

  public static Duration duration(String text) {
    // Whoever writes 6M means months, and a cut that read it as minutes would take everything.
    if (text.endsWith("M")) {
      throw new IllegalArgumentException("write minutes as 6m, and months in days, as 180d");
    }
    return Duration.ofMillis(amount(text, MILLIS, "write a time such as 45s, 2m, 12h or 30d"));
  }

  private static long amount(String text, Map<String, Long> units, String advice) {
    Matcher amount = AMOUNT.matcher(text.toLowerCase(Locale.ROOT));
    Long unit = amount.matches() ? units.get(amount.group(2)) : null;
    if (unit == null) {
      throw new IllegalArgumentException(advice);
    }
    return Long.parseLong(amount.group(1)) * unit;
  }
}
