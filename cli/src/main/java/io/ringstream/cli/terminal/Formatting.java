package io.ringstream.cli.terminal;

import static java.util.stream.Collectors.joining;

import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoUnit;
import java.util.Locale;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** How things are spelled for people. */
public final class Formatting {
  private static final int BAR_WIDTH = 20;

  /** The letters and marks that Unicode calls default ignorable, and the empty Braille cell. */
  private static final Pattern BLANK =
      Pattern.compile(
          "[\\x{34F}\\x{115F}\\x{1160}\\x{17B4}\\x{17B5}\\x{180B}-\\x{180F}\\x{2800}\\x{3164}"
              + "\\x{FE00}-\\x{FE0F}\\x{FFA0}\\x{E0100}-\\x{E01EF}]");

  private static final Pattern SPELLING = Pattern.compile("‹U\\+((?:10|0?[0-9A-F])?[0-9A-F]{4})›");

  private Formatting() {}

  /**
   * Spells out every character that could command a terminal, reorder text or hide in it, as the
   * console does: ‹U+202E›. The opening mark is spelled out too, so no text looks like another's
   * spelling.
   */
  public static String disarm(String text) {
    return spellOut(text, point -> point != '‹' && isVisible(point), "‹U+%04X›"::formatted);
  }

  /** A name may have been copied as it was printed, or may really have that text. */
  public static void requireNoSpelling(String text) {
    if (!rearm(text).equals(text)) {
      throw new Failure(
          "A name spells out a hidden character, as these commands print it, and would not match it. In --where, write U+202E as \\u202E, and an opening mark that is really there as \\u2039.");
    }
  }

  /** Undoes {@link #disarm}. */
  public static String rearm(String text) {
    return SPELLING
        .matcher(text)
        .replaceAll(
            mark ->
                Matcher.quoteReplacement(Character.toString(Integer.parseInt(mark.group(1), 16))));
  }

  /**
   * Like {@link #disarm}, for a line of an export, in which the opening mark is spelled out
   * already.
   */
  public static String disarmCsv(String line) {
    return spellOut(line, Formatting::isVisible, "‹U+%04X›"::formatted);
  }

  /** The same with JSON's escapes, so that compact JSON still means the same afterwards. */
  public static String disarmJson(String text) {
    return spellOut(
        text,
        Formatting::isVisible,
        point ->
            Character.toString(point).chars().mapToObj("\\u%04x"::formatted).collect(joining()));
  }

  private static String spellOut(String text, IntPredicate stays, IntFunction<String> spelling) {
    var safe = new StringBuilder(text.length());
    text.codePoints()
        .forEach(
            point -> {
              if (stays.test(point)) {
                safe.appendCodePoint(point);
              } else {
                safe.append(spelling.apply(point));
              }
            });
    return safe.toString();
  }

  public static String number(long number) {
    return String.format(Locale.ROOT, "%,d", number);
  }

  /** Such as "1 link" or "2,000 entities". */
  public static String count(long number, String noun) {
    String plural = noun.endsWith("y") ? noun.substring(0, noun.length() - 1) + "ies" : noun + "s";
    return number(number) + " " + (number == 1 ? noun : plural);
  }

  public static String word(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT);
  }

  public static String percent(double share) {
    return Math.round(100 * share) + "%";
  }

  public static String bar(double share) {
    int filled = (int) Math.round(Math.clamp(share, 0, 1) * BAR_WIDTH);
    return "[" + "#".repeat(filled) + ".".repeat(BAR_WIDTH - filled) + "] " + percent(share);
  }

  /** An id that sorts by time. */
  public static String timeAsId(Instant time) {
    return DateTimeFormatter.ofPattern("uuuuMMdd-HHmmss-SSS", Locale.ROOT)
        .withZone(ZoneOffset.UTC)
        .format(time);
  }

  public static String time(Instant time) {
    return time.truncatedTo(ChronoUnit.SECONDS).toString();
  }

  /** In the largest unit that says it exactly. */
  public static String period(Duration period) {
    long seconds = period.toSeconds();
    if (seconds == 0 || seconds % 60 != 0) {
      return seconds + "s";
    }
    if (period.toMinutesPart() != 0) {
      return period.toMinutes() + "m";
    }
    return period.toHoursPart() != 0 ? period.toHours() + "h" : period.toDays() + "d";
  }

  private static boolean isVisible(int point) {
    if (point >= ' ' && point <= '~') {
      return true;
    }
    return switch (Character.getType(point)) {
      case Character.CONTROL,
          Character.FORMAT,
          Character.LINE_SEPARATOR,
          Character.PARAGRAPH_SEPARATOR,
          Character.SPACE_SEPARATOR,
          Character.PRIVATE_USE,
          Character.UNASSIGNED,
          Character.SURROGATE ->
          false;
      default -> !BLANK.matcher(Character.toString(point)).matches();
    };
  }
}
