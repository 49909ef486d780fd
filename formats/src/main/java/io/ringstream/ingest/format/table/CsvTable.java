package io.ringstream.ingest.format.table;

import com.google.common.base.CharMatcher;
import io.ringstream.ingest.format.field.BadRecordException;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Follows a CSV input line by line, and knows which layout holds for its next row. */
public final class CsvTable {
  /** A sender holds these lines back until it knows that the table can be read. */
  private static final int MAX_LINES_BEFORE_HEADER = 100;

  private static final CharMatcher OF_A_BLANK_ROW = CharMatcher.anyOf(",;\t|\" ");

  private final Columns stated;
  private @Nullable TableLayout layout;
  private String headerLine = "";
  private String firstLine = "";
  private int linesBeforeHeader;
  private boolean isAtStartOfFile = true;

  /** What a line is. */
  public enum Kind {
    /** A remark or a blank row at the start of a file. */
    COMMENT,
    /** Any other line before the header. It may be a title, or a row that cannot be read. */
    BEFORE_HEADER,
    HEADER,
    /** What would be a header, had the sender not stated that the table has none. */
    UNEXPECTED_HEADER,
    /** It may still be unreadable. */
    ROW
  }

  public CsvTable(Columns stated) {
    this.stated = stated;
    this.layout = stated.listed().orElse(null);
  }

  /** Whether this line would be taken for a header at the start of a file. */
  public static boolean isHeader(String line, Columns stated) {
    try {
      return new CsvTable(stated).next(line) == Kind.HEADER;
    } catch (LayoutException _) {
      return true;
    }
  }

  /** To be asked once about each line that is not blank and not within a cell, in order. */
  public Kind next(String line) throws LayoutException {
    if (layout == null && line.indexOf('\r') >= 0) {
      throw new LayoutException(CellText.BARE_RETURN);
    }
    Kind kind = classify(line);
    isAtStartOfFile &= kind == Kind.COMMENT || kind == Kind.BEFORE_HEADER;
    if (kind == Kind.BEFORE_HEADER) {
      firstLine = linesBeforeHeader++ == 0 ? line : firstLine;
      if (linesBeforeHeader > MAX_LINES_BEFORE_HEADER) {
        requireLayout();
      }
    }
    return kind;
  }

  /** The layout so far holds for the next file only if that has no header of its own. */
  public void beginFile() {
    isAtStartOfFile = true;
  }

  boolean mayBeRow(String line) {
    return layout != null && !(isAtStartOfFile && isComment(line));
  }

  /** It is known once a line has been a header or a row. */
  public TableLayout layout() {
    return Objects.requireNonNull(layout);
  }

  /** Whether lines have come that cannot be read, as no header has. */
  public boolean lacksHeader() {
    return layout == null && linesBeforeHeader > 0;
  }

  public void requireLayout() throws LayoutException {
    if (lacksHeader()) {
      throw new LayoutException(
          "the table begins with %s, and no header names its source and its destination. If it has other titles, %s. If it has no header, list its columns there in order, such as src,dst,time"
              .formatted(CellText.shown(firstLine), Columns.advice("src=TITLE,dst=TITLE")));
    }
  }

  private Kind classify(String line) throws LayoutException {
    if (line.equals(headerLine)) {
      return Kind.HEADER;
    }
    boolean isComment = isAtStartOfFile && isComment(line);
    if (layout != null && layout.origin() == TableLayout.Origin.LIST) {
      return isComment ? Kind.COMMENT : namesBothEnds(line) ? Kind.UNEXPECTED_HEADER : Kind.ROW;
    }
    Optional<TableLayout> header = isAtStartOfFile ? asHeader(line) : asLaterHeader(line);
    if (header.isPresent()) {
      layout = header.get();
      headerLine = line;
      return Kind.HEADER;
    }
    return isComment ? Kind.COMMENT : layout == null ? Kind.BEFORE_HEADER : Kind.ROW;
  }

  /**
   * Where rows can be read, "#ops" is a name. Excel may name the separator in a line of its own.
   */
  private boolean isComment(String line) {
    return (line.startsWith(layout == null ? "#" : "# ") && line.indexOf('\r') < 0)
        || (line.startsWith("sep=") && line.length() <= "sep=,".length())
        || OF_A_BLANK_ROW.matchesAllOf(line);
  }

  private Optional<TableLayout> asHeader(String line) throws LayoutException {
    for (Separator separator : stated.separators()) {
      Optional<TableLayout> header =
          ColumnTitles.layoutOf(cellsOf(line, separator).texts(), separator, stated);
      if (header.isPresent()) {
        return header;
      }
    }
    return Optional.empty();
  }

  /** Files may be joined end to end, but names that spell titles must not move the columns. */
  private Optional<TableLayout> asLaterHeader(String line) throws LayoutException {
    if (!ColumnTitles.mayNameSource(line, stated)) {
      return Optional.empty();
    }
    TableLayout present = layout();
    Cells row = cellsOf(line, present.separator());
    if (present.fits(row) && CellText.beginsWithDigit(present.text(row, Field.TIME))) {
      return Optional.empty();
    }
    Optional<TableLayout> header = asHeader(line);
    if (header.isPresent()
        && present.fits(row)
        && !(present.has(Field.TIME) && header.get().has(Field.TIME))
        && !Set.copyOf(ColumnTitles.keys(present.titles()))
            .containsAll(ColumnTitles.keys(row.texts()))) {
      throw new LayoutException(
          "%s may be a row or the header of another table. Send each table by itself, or %s with the titles of the first"
              .formatted(CellText.shown(line), Columns.advice("src=TITLE,dst=TITLE")));
    }
    return header;
  }

  private boolean namesBothEnds(String line) {
    return ColumnTitles.mayNameSource(line, stated)
        && ColumnTitles.nameBothEnds(cellsOf(line, layout().separator()).texts(), stated);
  }

  /** A line that cannot be split in this way is one cell. */
  private static Cells cellsOf(String line, Separator separator) {
    var whole = new Cells(List.of(line), new BitSet());
    try {
      return line.indexOf(separator.character) < 0 ? whole : Cells.parse(line, separator);
    } catch (BadRecordException _) {
      return whole;
    }
  }
}
