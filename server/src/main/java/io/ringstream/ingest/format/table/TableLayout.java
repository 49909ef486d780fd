package io.ringstream.ingest.format.table;

import io.ringstream.ingest.format.field.BadRecordException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Which column of a table holds which field. */
public final class TableLayout {
  static final int ABSENT = -1;

  /** How the layout is known. */
  public enum Origin {
    /** The sender has listed the columns. */
    LIST,
    HEADER,
    /** The header is that of one of Ringstream's own exports. */
    EXPORT
  }

  private final Origin origin;
  private final Separator separator;
  private final List<String> titles;
  private final int[] columnOfField;
  private final List<Integer> possibleTimeColumns;

  /** In {@code places}, a field that is stated to have no column is {@link #ABSENT}. */
  TableLayout(Origin origin, Separator separator, List<String> titles, Map<Field, Integer> places) {
    this.origin = origin;
    this.separator = separator;
    this.titles = titles;
    this.columnOfField =
        Arrays.stream(Field.values())
            .mapToInt(field -> places.getOrDefault(field, ABSENT))
            .toArray();
    this.possibleTimeColumns =
        places.containsKey(Field.TIME)
            ? List.of()
            : IntStream.range(0, titles.size())
                .boxed()
                .filter(at -> !places.containsValue(at))
                .toList();
  }

  public Origin origin() {
    return origin;
  }

  public List<String> titles() {
    return titles;
  }

  /** The columns that are not read, if nothing says whether the table has times. */
  public List<Integer> possibleTimeColumns() {
    return possibleTimeColumns;
  }

  public Cells split(String record) throws BadRecordException {
    return Cells.parse(record, separator);
  }

  public boolean fits(Cells row) {
    return row.texts().size() == titles.size();
  }

  public boolean has(Field field) {
    return columnOf(field) != ABSENT;
  }

  /** The text of a field in a row that {@link #fits}. It is empty if no column has the field. */
  public String text(Cells row, Field field) {
    return has(field) ? row.texts().get(columnOf(field)) : "";
  }

  public boolean isQuoted(Cells row, Field field) {
    return has(field) && row.quoted().get(columnOf(field));
  }

  Separator separator() {
    return separator;
  }

  @SuppressWarnings("EnumOrdinal") // The array never leaves this class, and every row reads it.
  private int columnOf(Field field) {
    return columnOfField[field.ordinal()];
  }
}
