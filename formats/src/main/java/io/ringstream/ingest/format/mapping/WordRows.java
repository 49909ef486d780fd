package io.ringstream.ingest.format.mapping;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import io.ringstream.api.LogColumns;
import io.ringstream.api.SenderFact;
import io.ringstream.ingest.format.field.BadRecordException;
import io.ringstream.ingest.format.field.EntityNameNormalizer;
import io.ringstream.ingest.format.logs.LogFieldValues;
import io.ringstream.ingest.format.logs.LogSchema;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Reads rows of words with spaces between them, such as AWS's flow logs. */
public final class WordRows {
  private static final int MAX_WORDS = 1024;
  private static final Splitter WORDS =
      Splitter.on(CharMatcher.anyOf(" \t")).omitEmptyStrings().limit(MAX_WORDS);
  private static final Pattern TITLES = Pattern.compile("(?:[a-zA-Z][\\w-]*+[ \t]*+)++");

  private final Mapping mapping;
  private final boolean isFlowLog;
  private final LogColumns stated;
  private final String sender;
  private final int[] ofMapping;
  private final boolean mixesLogs;
  private final Map<Integer, Layout> layouts = new HashMap<>();
  private @Nullable Layout ofHeader;

  /** {@code defaultColumns} has each title's place among the mapping's columns, or -1. */
  private record Layout(int[] slots, int[] defaultColumns) {
    boolean fits(List<String> words) {
      return words.size() == slots.length
          && IntStream.range(0, words.size())
              .allMatch(
                  at -> DefaultFlowColumns.mayHoldElsewhere(defaultColumns[at], words.get(at)));
    }
  }

  /**
   * @param isFlowLog for the built-in mapping, whose columns no user has stated
   * @param mixesLogs for an agent, which may not say which file a row is from
   */
  public WordRows(
      Mapping mapping, boolean isFlowLog, LogColumns stated, String sender, boolean mixesLogs) {
    this.mixesLogs = mixesLogs;
    this.isFlowLog = isFlowLog;
    this.mapping = mapping;
    this.stated = stated;
    this.sender = sender;
    this.ofMapping = slotsOf(mapping.columns());
    for (List<String> layout : stated.layouts()) {
      List<String> titles = titlesIn(String.join(" ", layout));
      if (titles.stream().filter(title -> knows(mapping, title)).count() >= 2) {
        layouts.put(titles.size(), layoutOf(titles));
      }
    }
  }

  /** A header has only titles, and the mapping knows at least two of them. */
  public static boolean isHeader(Mapping mapping, String line) {
    return !line.isEmpty()
        && Character.isLetter(line.charAt(0))
        && TITLES.matcher(line).matches()
        && titlesIn(line).stream().filter(title -> knows(mapping, title)).count() >= 2;
  }

  private static boolean knows(Mapping mapping, String title) {
    return mapping.columns().contains(title)
        || mapping.schema().slotOf(title) != LogSchema.UNWANTED;
  }

  /** Returns false if the line is a header, which then describes the rows after it. */
  public boolean read(String line, LogFieldValues into) throws BadRecordException {
    if (isHeader(mapping, line)) {
      ofHeader = layoutOf(titlesIn(line));
      return false;
    }
    List<String> words = WORDS.splitToList(line);
    Layout header = ofHeader;
    int[] slots =
        header == null || (mixesLogs && isFlowLog && !header.fits(words))
            ? slotsWithoutHeader(words)
            : header.slots();
    // A flow log's further columns may hold the true ends of a flow through a gateway.
    if (words.size() < slots.length || (words.size() > slots.length && isFlowLog)) {
      throw new BadRecordException(
          "the row has " + words.size() + " of " + slots.length + " columns");
    }
    into.clear();
    for (int column = 0; column < slots.length; column++) {
      if (slots[column] != LogSchema.UNWANTED) {
        into.add(slots[column], words.get(column));
      }
    }
    return true;
  }

  /** A row that looks like the default layout may have swapped ports, so even that is stated. */
  private int[] slotsWithoutHeader(List<String> words) throws BadRecordException {
    boolean beginsAsDefault =
        isFlowLog
            && IntStream.range(0, words.size())
                .allMatch(at -> DefaultFlowColumns.mayHold(at, words.get(at)));
    Layout listed = layouts.get(words.size());
    if (listed != null && (!isFlowLog || listed.fits(words))) {
      boolean isAlsoDefault =
          beginsAsDefault && stated.hasDefault() && words.size() == ofMapping.length;
      if (isAlsoDefault && !Arrays.equals(listed.slots(), ofMapping) && addressesIn(words) >= 2) {
        throw SenderFact.COLUMNS.missing(
            sender, "They fit both default and a listed layout: give each log its own token.");
      }
      return listed.slots();
    }
    if (isFlowLog ? beginsAsDefault && stated.hasDefault() : ofMapping.length > 0) {
      return ofMapping;
    }
    long addresses = addressesIn(words);
    boolean mayGiveLink = isFlowLog ? addresses >= 2 : words.size() >= 2;
    if (mayGiveLink && !stated.skipsOthers()) {
      throw SenderFact.COLUMNS.missing(sender);
    } else if (beginsAsDefault && addresses == 0) {
      return ofMapping; // An interval without traffic has dashes for addresses.
    }
    throw new BadRecordException("the row follows no header, and fits no stated columns");
  }

  private static List<String> titlesIn(String header) {
    return WORDS.splitToList(header.replace('-', '_'));
  }

  private int[] slotsOf(List<String> titles) {
    return titles.stream().mapToInt(mapping.schema()::slotOf).toArray();
  }

  private Layout layoutOf(List<String> titles) {
    return new Layout(
        slotsOf(titles), titles.stream().mapToInt(mapping.columns()::indexOf).toArray());
  }

  private static long addressesIn(List<String> words) {
    return words.stream().filter(word -> EntityNameNormalizer.host(word) != null).count();
  }
}
