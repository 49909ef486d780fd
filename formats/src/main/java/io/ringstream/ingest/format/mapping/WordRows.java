package io.ringstream.ingest.format.mapping;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import io.ringstream.ingest.format.field.BadRecordException;
import io.ringstream.ingest.format.logs.LogFieldValues;
import io.ringstream.ingest.format.logs.LogSchema;
import java.util.List;
import java.util.regex.Pattern;

/** Reads rows of words with spaces between them, such as AWS's flow logs. */
public final class WordRows {
  private static final int MAX_WORDS = 1024;
  private static final Splitter WORDS =
      Splitter.on(CharMatcher.anyOf(" \t")).omitEmptyStrings().limit(MAX_WORDS);
  private static final Pattern TITLES = Pattern.compile("(?:[a-zA-Z][\\w-]*+[ \t]*+)++");

  private final Mapping mapping;
  private final boolean allowsMoreColumns;
  private int[] slots;

  public WordRows(Mapping mapping, boolean allowsMoreColumns) {
    this.allowsMoreColumns = allowsMoreColumns;
    this.mapping = mapping;
    this.slots = slotsOf(mapping.columns());
  }

  /** A header has only titles, and at least two of them are among the mapping's columns. */
  public static boolean isHeader(Mapping mapping, String line) {
    return !line.isEmpty()
        && Character.isLetter(line.charAt(0))
        && TITLES.matcher(line).matches()
        && titlesIn(line).stream().filter(mapping.columns()::contains).count() >= 2;
  }

  /** Returns false if the line is a header, which then describes the rows after it. */
  public boolean read(String line, LogFieldValues into) throws BadRecordException {
    if (isHeader(mapping, line)) {
      slots = slotsOf(titlesIn(line));
      return false;
    }
    into.clear();
    int column = 0;
    for (String word : WORDS.split(line)) {
      if (column < slots.length && slots[column] != LogSchema.UNWANTED) {
        into.add(slots[column], word);
      }
      column++;
    }
    if (column < slots.length) {
      throw new BadRecordException("the row has " + column + " of " + slots.length + " columns");
    }
    if (column > slots.length && !allowsMoreColumns) {
      throw new BadRecordException(
          "the row has %d columns and only %d are known, so send its header in each batch, or store a copy of the mapping with your columns"
              .formatted(column, slots.length));
    }
    return true;
  }

  private static List<String> titlesIn(String header) {
    return WORDS.splitToList(header.replace('-', '_'));
  }

  private int[] slotsOf(List<String> titles) {
    return titles.stream().mapToInt(mapping.schema()::slotOf).toArray();
  }
}
