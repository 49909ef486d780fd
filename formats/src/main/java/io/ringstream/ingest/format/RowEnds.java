package io.ringstream.ingest.format;

import io.ringstream.ingest.format.field.BadRecordException;
import io.ringstream.ingest.format.field.SharedNames;
import io.ringstream.ingest.format.table.CellText;
import io.ringstream.ingest.format.table.Cells;
import io.ringstream.ingest.format.table.Field;
import io.ringstream.ingest.format.table.NameCell;
import io.ringstream.ingest.format.table.NameKind;
import io.ringstream.ingest.format.table.TableLayout;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** Reads the names at the two ends of a table's row. */
final class RowEnds {
  private static final String SHARED_NAME_WARNING =
      "Some rows name loopback or an anonymous or built-in account, which would join strangers. Those names were left out, and any other name in such a row was linked to itself. To keep them, use the links format.";

  /** R and pandas write these for a missing value, but people and machines have them too. */
  private static final Set<String> SHORT_NAMES = Set.of("NA", "nan", "NaT");

  private static final String SHORT_NAME_WARNING =
      "Some names are NA, nan or NaT after their prefix, and were saved as they are. If those stand for missing values, they join strangers: cut their links.";

  /** At most one end has several names. An end has none if its cell names nobody in particular. */
  record Ends(List<String> sources, List<String> destinations) {}

  private final ParsedBodyBuilder packer;
  private final boolean rewritesNames;

  RowEnds(ParsedBodyBuilder packer, ParseOptions reading) {
    this.packer = packer;
    this.rewritesNames = !reading.declared().isVerbatim() && reading.naming().completesLocalNames();
  }

  /** Whether a title says what the names are, so that they are spelled as in logs. */
  boolean namesAsLogsDo(TableLayout layout) {
    return kindOf(layout, Field.SRC) != NameKind.UNSAID
        || kindOf(layout, Field.DST) != NameKind.UNSAID;
  }

  Ends read(TableLayout layout, Cells row) throws BadRecordException {
    String from = layout.text(row, Field.SRC);
    String to = layout.text(row, Field.DST);
    if (layout.origin() == TableLayout.Origin.EXPORT) {
      return new Ends(List.of(from), List.of(to));
    }
    requireValue(Field.SRC, from);
    requireValue(Field.DST, to);
    if (CellText.isTotal(from, to) || CellText.isTotal(to, from)) {
      throw new BadRecordException("this row gives a total, and not a link");
    }
    List<String> sources = namesIn(layout, Field.SRC, from);
    List<String> destinations = namesIn(layout, Field.DST, to);
    if (sources.size() > 1 && destinations.size() > 1) {
      throw new BadRecordException(
          "both src and dst list several names, and the row does not say which belong together. If tshark wrote it, add -E occurrence=f");
    }
    return new Ends(sources, destinations);
  }

  /** One entity called NULL would join everything that lacks a name. */
  private void requireValue(Field end, String name) throws BadRecordException {
    if (name.isEmpty()) {
      throw new BadRecordException(end.word() + " is empty");
    }
    String bare = SharedNames.withoutPrefix(name);
    if (bare.length() < name.length() && SHORT_NAMES.contains(bare)) {
      packer.warn(SHORT_NAME_WARNING);
    } else if (bare.isEmpty()
        || CellText.meansNoValue(bare.startsWith("'-") ? bare.substring(1) : bare)) {
      throw new BadRecordException(
          "%s is %s, which stands for a missing value: if it is a name, send it in the links format"
              .formatted(end.word(), CellText.shown(name)));
    }
  }

  private List<String> namesIn(TableLayout layout, Field end, String cell)
      throws BadRecordException {
    var names = new ArrayList<String>(1);
    NameKind kind = kindOf(layout, end);
    for (String written : rewritesNames ? NameCell.names(end, cell, packer::warn) : List.of(cell)) {
      String name = SharedNames.contains(written) ? null : kind.entityOf(written);
      if (name == null) {
        packer.warn(SHARED_NAME_WARNING);
      } else {
        names.add(name);
        if (kind != NameKind.ADDRESS && !name.equals(written)) {
          packer.noteTitle(kind);
        }
      }
    }
    return names;
  }

  private NameKind kindOf(TableLayout layout, Field end) {
    return rewritesNames ? layout.nameKind(end) : NameKind.UNSAID;
  }
}
