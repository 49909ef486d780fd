package io.ringstream.ingest.format.table;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import io.ringstream.ingest.format.field.BadRecordException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;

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
  private final List<Integer> spareTimeColumns;
  private final NameKind sourceKind;
  private final NameKind destinationKind;

  /** A layout in which it is certain which column has the times, if any does. */
  TableLayout(Origin origin, Separator separator, List<String> titles, Map<Field, Integer> places) {
    this(origin, separator, titles, places, List.of(), List.of());
  }

  /** In {@code places}, a field that is stated to have no column is {@link #ABSENT}. */
  TableLayout(
      Origin origin,
      Separator separator,
      List<String> titles,
      Map<Field, Integer> places,
      List<Integer> spareTimeColumns,
      List<Integer> possibleTimeColumns) {
    this.origin = origin;
    this.separator = separator;
    this.titles = titles;
    this.columnOfField =
        Arrays.stream(Field.values())
            .mapToInt(field -> places.getOrDefault(field, ABSENT))
            .toArray();
    this.possibleTimeColumns = possibleTimeColumns;
    this.spareTimeColumns = spareTimeColumns;
    this.sourceKind = kindByTitle(Field.SRC);
    this.destinationKind = kindByTitle(Field.DST);
  }

  /** What the title of that end's column says about its names. */
  public NameKind nameKind(Field end) {
    return end == Field.SRC ? sourceKind : destinationKind;
  }

  private NameKind kindByTitle(Field end) {
    return origin == Origin.HEADER && has(end)
        ? NameKind.of(ColumnTitles.key(titles.get(columnOf(end))))
        : NameKind.UNSAID;
  }

  public Origin origin() {
    return origin;
  }

  public List<String> titles() {
    return titles;
  }

  /** The other columns that have a known title for times, the surest first. */
  public List<Integer> spareTimeColumns() {
    return spareTimeColumns;
  }

  /** The columns that no field has, unless the sender has stated which column has the times. */
  public List<Integer> possibleTimeColumns() {
    return possibleTimeColumns;
  }

  public Cells split(String record) throws BadRecordException {
    return Cells.parse(record, separator);
  }

  public boolean fits(Cells row) {
    return row.texts().size() == titles.size();
  }

  /** Tables with tabs often have no quoting, so that a quote there is a cell's own text. */
  public boolean fitsWithoutQuoting(String line) {
    return separator.character == '\t' && CharMatcher.is('\t').countIn(line) + 1 == titles.size();
  }

  /** The line's row in such a table, if it has both names. */
  public Optional<Cells> rowWithoutQuoting(String line) {
    if (!fitsWithoutQuoting(line)) {
      return Optional.empty();
    }
    return Optional.of(new Cells(Splitter.on('\t').splitToList(line), new BitSet()))
        .filter(row -> !text(row, Field.SRC).isEmpty() && !text(row, Field.DST).isEmpty());
  }

  /** Whether the record, read with its quotes, has the same text as that row in every field. */
  public boolean givesSameLink(String record, Cells row) {
    try {
      Cells own = split(record);
      return fits(own)
          && Arrays.stream(Field.values()).allMatch(it -> text(own, it).equals(text(row, it)));
    } catch (BadRecordException _) {
      return false;
    }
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
  public int columnOf(Field field) {
    return columnOfField[field.ordinal()];
  }
}
