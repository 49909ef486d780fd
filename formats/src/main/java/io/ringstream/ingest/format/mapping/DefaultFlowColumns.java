package io.ringstream.ingest.format.mapping;

import com.google.common.base.CharMatcher;
import com.google.common.primitives.Longs;
import java.util.List;
import java.util.function.Predicate;

/**
 * What AWS writes in each default column of a flow log. A row may come in another request than its
 * header, and to another node, so only its values can show that it has other columns.
 */
final class DefaultFlowColumns {
  private static final long FIRST_SECONDS = 1_000_000_000L;
  private static final Predicate<String> ADDRESS = CharMatcher.anyOf(".:")::matchesAnyOf;
  private static final Predicate<String> PORT = between(0, 65_535);
  private static final Predicate<String> COUNT = between(0, Long.MAX_VALUE);
  private static final Predicate<String> SMALL_COUNT = between(1, FIRST_SECONDS / 10);
  private static final Predicate<String> TIME = between(FIRST_SECONDS, 10 * FIRST_SECONDS);
  private static final List<Predicate<String>> COLUMNS =
      List.of(
          "2"::equals,
          COUNT.or("unknown"::equals),
          word -> Character.isLetter(word.charAt(0)) && word.contains("-"),
          ADDRESS,
          ADDRESS,
          PORT,
          PORT,
          between(0, 255),
          between(0, FIRST_SECONDS),
          COUNT,
          TIME,
          TIME,
          List.of("ACCEPT", "REJECT")::contains,
          List.of("OK", "NODATA", "SKIPDATA")::contains);

  private DefaultFlowColumns() {}

  static boolean mayHold(int column, String word) {
    return column < COLUMNS.size() && (word.equals("-") || COLUMNS.get(column).test(word));
  }

  /**
   * The same for that column in a layout of the user's, which has its own version, and may have
   * been rewritten. A column of -1 is none of the default ones.
   */
  static boolean mayHoldElsewhere(int column, String word) {
    Predicate<String> values = column < 0 ? COUNT : COLUMNS.get(column);
    if (values.equals(TIME)) {
      return !SMALL_COUNT.test(word);
    }
    return !(values.equals(ADDRESS) || values.equals(PORT)) || mayHold(column, word);
  }

  private static Predicate<String> between(long least, long most) {
    return word -> {
      Long number = Longs.tryParse(word);
      return number != null && number >= least && number <= most;
    };
  }
}
