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

  private static final String FLOW_ADVICE =
      ", so send its header in each batch, or store a copy of the mapping with your columns";

  private final Mapping mapping;
  private final boolean isFlowLog;
  private int[] slots;
  private boolean hasHeader;

  /** {@code isFlowLog} is for the built-in mapping, whose columns no user has stated. */
  public WordRows(Mapping mapping, boolean isFlowLog) {
    this.isFlowLog = isFlowLog;
    this.mapping = mapping;
    this.slots = slotsOf(mapping.columns());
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
      slots = slotsOf(titlesIn(line));
      hasHeader = true;
      return false;
    }
    into.clear();
    int column = 0;
    boolean hasOtherColumns = false;
    for (String word : WORDS.split(line)) {
      if (column < slots.length && slots[column] != LogSchema.UNWANTED) {
        into.add(slots[column], word);
      }
      hasOtherColumns |= isFlowLog && !hasHeader && !DefaultFlowColumns.mayHold(column, word);
      column++;
    }
    if (column < slots.length) {
      throw new BadRecordException("the row has " + column + " of " + slots.length + " columns");
    }
    // A flow log's further columns may hold the true ends of a flow through a gateway.
    if (column > slots.length && isFlowLog) {
      throw new BadRecordException(
          "the row has %d columns and only %d are known%s"
              .formatted(column, slots.length, FLOW_ADVICE));
    }
    if (hasOtherColumns) {
      throw new BadRecordException("the row does not have the default columns" + FLOW_ADVICE);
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
