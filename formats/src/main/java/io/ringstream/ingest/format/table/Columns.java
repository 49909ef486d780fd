package io.ringstream.ingest.format.table;

import com.google.common.base.Ascii;
import com.google.common.base.Splitter;
import io.ringstream.api.Code;
import io.ringstream.api.Refusal;
import io.ringstream.ingest.format.field.BadRecordException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * What a sender has stated about a table's layout. A table without a header has its fields listed
 * in order, as in {@code src,-,dst}. A table with a header has fields paired with titles, as in
 * {@code src=User,dst=Host}.
 */
public final class Columns {
  public static final Columns UNSTATED =
      new Columns(List.of(), Map.of(), Separator.SHOWN_BY_A_HEADER);

  /** In a list it is a column to ignore. In place of a title it says that no column has a field. */
  static final String NOTHING = "-";

  private final List<String> order;
  private final Map<Field, String> titles;
  private final List<Separator> separators;

  private Columns(List<String> order, Map<Field, String> titles, List<Separator> separators) {
    this.order = order;
    this.titles = titles;
    this.separators = separators;
  }

  /**
   * Reads the values of the two options, each of which is null if it was not given.
   *
   * @throws Refusal if they could not describe any table
   */
  public static Columns parse(@Nullable String columns, @Nullable String separator) {
    List<Separator> separators =
        separator == null
            ? Separator.SHOWN_BY_A_HEADER
            : List.of(named(Separator.values(), separator, "The separator"));
    if (columns == null) {
      return new Columns(List.of(), Map.of(), separators);
    }
    List<String> entries;
    try {
      entries = Cells.parse(columns, Separator.COMMA).texts();
    } catch (BadRecordException unreadable) {
      throw invalid("The columns are written as one row of CSV, in which " + unreadable.detail());
    }
    return columns.contains("=")
        ? new Columns(List.of(), titlesIn(entries), separators)
        : new Columns(orderIn(entries), Map.of(), separators);
  }

  /** The words with which a message tells a sender to state these columns. */
  public static String advice(String value) {
    return "set --columns (or columns=) to " + value;
  }

  /** The layout of a table without a header, if the sender has listed its columns. */
  public Optional<TableLayout> listed() {
    if (order.isEmpty()) {
      return Optional.empty();
    }
    var places = new EnumMap<Field, Integer>(Field.class);
    for (Field field : Field.values()) {
      places.put(field, order.indexOf(field.word()));
    }
    return Optional.of(
        new TableLayout(TableLayout.Origin.LIST, separators.getFirst(), order, places));
  }

  /** Whether the sender has stated something that only CSV has, and an edge list does not. */
  public boolean impliesCsv() {
    return !titles.isEmpty() || separators.size() == 1;
  }

  Map<Field, String> titles() {
    return titles;
  }

  /** The separators that a header may have. */
  List<Separator> separators() {
    return separators;
  }

  private static List<String> orderIn(List<String> entries) {
    var order = new ArrayList<String>();
    for (String entry : entries) {
      boolean isIgnored = entry.isBlank() || entry.strip().equals(NOTHING);
      String word = isIgnored ? NOTHING : field(entry).word();
      if (!isIgnored && order.contains(word)) {
        throw namedTwice(word);
      }
      order.add(word);
    }
    if (!order.contains(Field.SRC.word()) || !order.contains(Field.DST.word())) {
      throw invalid("A list of columns must have both src and dst");
    }
    return order;
  }

  private static Map<Field, String> titlesIn(List<String> entries) {
    var titles = new EnumMap<Field, String>(Field.class);
    for (String entry : entries) {
      List<String> pair = Splitter.on('=').limit(2).trimResults().splitToList(entry);
      if (pair.size() < 2 || pair.getLast().isEmpty()) {
        throw invalid(
            "Either give every column a title, as in src=User,dst=Host, or none, as in src,dst");
      }
      String title = pair.getLast();
      if (!title.equals(NOTHING) && titles.containsValue(title)) {
        throw namedTwice(title);
      }
      if (titles.put(field(pair.getFirst()), title) != null) {
        throw namedTwice(pair.getFirst());
      }
    }
    return titles;
  }

  private static Field field(String word) {
    return named(Field.values(), word, "A column that is not ignored with a dash");
  }

  private static <T extends Enum<T>> T named(T[] choices, String word, String subject) {
    for (T choice : choices) {
      if (Ascii.equalsIgnoreCase(choice.name(), word.strip())) {
        return choice;
      }
    }
    String known = Ascii.toLowerCase(Arrays.toString(choices));
    throw invalid(subject + " must be one of " + known + ", and not " + CellText.shown(word));
  }

  private static Refusal namedTwice(String word) {
    return invalid("The columns name " + CellText.shown(word) + " twice");
  }

  private static Refusal invalid(String sentence) {
    return new Refusal(Code.INVALID_REQUEST, sentence + ".");
  }
}
