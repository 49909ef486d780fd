package io.ringstream.ingest.format;

import static io.ringstream.ingest.format.field.TimestampParser.FIRST_LIKELY_MILLIS;

import com.google.common.collect.Iterables;
import io.ringstream.ingest.format.field.BadRecordException;
import io.ringstream.ingest.format.field.CommonAddresses;
import io.ringstream.ingest.format.field.DeviceTimeParser;
import io.ringstream.ingest.format.field.LinkFieldBuffer;
import io.ringstream.ingest.format.field.LinkKinds;
import io.ringstream.ingest.format.field.SkipReason;
import io.ringstream.ingest.format.logs.Outcome;
import io.ringstream.ingest.format.table.CellText;
import io.ringstream.ingest.format.table.Cells;
import io.ringstream.ingest.format.table.Columns;
import io.ringstream.ingest.format.table.Field;
import io.ringstream.ingest.format.table.TableLayout;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** Turns a row of CSV or of an edge list into a link, unless its cells cannot be meant as one. */
final class RowToLink {
  private static final String EARLY_WARNING =
      "Some times are numbers too small for seconds since 1970: those links were saved with dates before 1974, so a cut by age will drop them.";

  private static final String COMMA_WARNING =
      "Some cells of tags have commas, and each was saved as one tag. Separate tags by semicolons.";

  /** The first title in Wireshark's exports, whose times count from the start of the capture. */
  private static final String PACKET_NUMBER = "No.";

  private final ParsedBodyBuilder packer;
  private final long nowMillis;
  private final DeviceTimeParser times;
  private final RowEnds ends;
  private final RecordLinks asInLogs;
  private final boolean hasStatedSite;
  private final LinkFieldBuffer src = LinkFieldBuffer.name("src");
  private final LinkFieldBuffer dst = LinkFieldBuffer.name("dst");
  private final LinkFieldBuffer sensor = LinkFieldBuffer.sensor();
  private final LinkFieldBuffer kind = LinkFieldBuffer.kind();
  private final LinkFieldBuffer tag = LinkFieldBuffer.tag();
  private boolean hasSeenWholeTime;

  RowToLink(ParsedBodyBuilder packer, ParseOptions reading) {
    this.packer = packer;
    this.nowMillis = reading.nowMillis();
    this.times = reading.times();
    this.ends = new RowEnds(packer, reading);
    this.asInLogs = new RecordLinks(packer, reading, true);
    this.hasStatedSite = reading.declared().get(Declarations.SITE).isPresent();
  }

  void add(TableLayout layout, Cells written) throws BadRecordException {
    requireFits(layout, written);
    boolean isExport = layout.origin() == TableLayout.Origin.EXPORT;
    Cells row = isExport ? written : written.withoutPadding();
    String tagsCell = isExport ? layout.text(row, Field.TAGS) : label(layout, row, Field.TAGS);
    List<String> exportedTags = TagsCell.asJsonList(ExportedCell.restore(tagsCell));
    List<String> tags = exportedTags == null ? TagsCell.separated(tagsCell) : exportedTags;
    packer.requireFewTags(tags, isExport);
    if (exportedTags != null || isExport) {
      List<String> restored = row.texts().stream().map(ExportedCell::restore).toList();
      link(layout, new Cells(restored, row.quoted()), tags);
    } else {
      link(layout, row, tags);
      if (tags.size() == 1 && tags.getFirst().contains(",")) {
        packer.warn(COMMA_WARNING);
      }
    }
  }

  /**
   * The text of a field that a link may lack. It is empty where a tool has marked it as missing.
   */
  private static String label(TableLayout layout, Cells row, Field field) {
    String text = layout.text(row, field);
    return layout.origin() != TableLayout.Origin.EXPORT
            && CellText.marksNoLabel(text, layout.isQuoted(row, field))
        ? ""
        : text;
  }

  private static void requireFits(TableLayout layout, Cells row) throws BadRecordException {
    if (!layout.fits(row)) {
      int count = row.texts().size();
      String found = "the row has " + count + (count == 1 ? " column" : " columns");
      throw new BadRecordException(
          layout.origin() == TableLayout.Origin.LIST
              ? found
                  + ", and "
                  + layout.titles().size()
                  + " are listed: check --columns and --separator (or columns= and separator=)"
              : found + ", and the header names " + layout.titles().size());
    }
  }

  private void link(TableLayout layout, Cells row, List<String> tags) throws BadRecordException {
    RowEnds.Ends names = ends.read(layout, row);
    String time = layout.text(row, Field.TIME).strip();
    long timeMillis =
        layout.has(Field.TIME) ? millisIn(layout, layout.columnOf(Field.TIME), time) : nowMillis;
    if (timeMillis < FIRST_LIKELY_MILLIS) {
      timeMillis = laterTime(layout, row).orElse(timeMillis);
    }
    boolean isEarly = timeMillis < FIRST_LIKELY_MILLIS && CellText.isNumber(time);
    if (isEarly && layout.titles().getFirst().equalsIgnoreCase(PACKET_NUMBER)) {
      throw new BadRecordException(
          "time counts from the start of the capture: have Wireshark show seconds since 1970");
    }
    String ownSensor = label(layout, row, Field.SENSOR);
    // An export's link has been saved before, so an empty sensor is what it has.
    boolean hasSensor =
        !ownSensor.isEmpty()
            || (layout.origin() == TableLayout.Origin.EXPORT && layout.has(Field.SENSOR));
    sensor.set(ownSensor);
    String ownKind = kindIn(layout, row);
    if (names.sources().isEmpty() && names.destinations().isEmpty()) {
      packer.skip(SkipReason.NO_ADDRESS);
      return;
    }
    List<Pair> pairs = pairsOf(names);
    if (ends.namesAsLogsDo(layout)) {
      asInLogs.begin(Outcome.SUCCEEDED);
      for (Pair pair : pairs) {
        asInLogs.join(List.of(pair.src()), List.of(pair.dst()), ownKind, tags);
      }
      asInLogs.finishRow(timeMillis, ownSensor);
    } else {
      saveAsWritten(layout, pairs, timeMillis, hasSensor ? sensor : null, checked(tags), ownKind);
    }
    if (isEarly) {
      packer.warn(EARLY_WARNING);
    } else if (timeMillis < FIRST_LIKELY_MILLIS && layout.origin() != TableLayout.Origin.EXPORT) {
      packer.warn(ParsedBodyBuilder.EARLY_DATE_WARNING);
    }
  }

  private record Pair(String src, String dst) {}

  /** A name that is linked to itself joins nobody, and a watch on it still sees it. */
  private static List<Pair> pairsOf(RowEnds.Ends names) {
    var pairs = new ArrayList<Pair>(1);
    if (names.sources().isEmpty() || names.destinations().isEmpty()) {
      Iterables.concat(names.sources(), names.destinations())
          .forEach(name -> pairs.add(new Pair(name, name)));
    }
    for (String source : names.sources()) {
      names.destinations().forEach(destination -> pairs.add(new Pair(source, destination)));
    }
    return pairs;
  }

  private void saveAsWritten(
      TableLayout layout,
      List<Pair> pairs,
      long timeMillis,
      @Nullable LinkFieldBuffer ownSensor,
      List<String> tags,
      String ownKind)
      throws BadRecordException {
    kind.set(ownKind);
    // A row gives all of its links or none.
    for (Pair pair : pairs) {
      src.set(pair.src());
      dst.set(pair.dst());
    }
    for (Pair pair : pairs) {
      src.set(pair.src());
      dst.set(pair.dst());
      if (layout.origin() != TableLayout.Origin.EXPORT
          && !pair.src().equals(pair.dst())
          && (CommonAddresses.containsAsWritten(pair.src(), ownKind)
              || CommonAddresses.containsAsWritten(pair.dst(), ownKind))) {
        packer.link(src, src, timeMillis, ownSensor, tags, kind);
        packer.link(dst, dst, timeMillis, ownSensor, tags, kind);
      } else {
        packer.link(src, dst, timeMillis, ownSensor, tags, kind);
      }
    }
    if (hasStatedSite) {
      packer.warn(ParsedBodyBuilder.SITE_WARNING);
    }
  }

  /** The first likely time under another known title. An unknown title could mean an expiry. */
  private OptionalLong laterTime(TableLayout layout, Cells row) throws BadRecordException {
    for (int column : layout.spareTimeColumns()) {
      OptionalLong millis = likelyTime(layout, column, row.texts().get(column));
      if (millis.isPresent()) {
        return millis;
      }
    }
    for (int column : layout.possibleTimeColumns()) {
      String text = row.texts().get(column);
      if (CellText.looksLikeTime(text) && likelyTime(layout, column, text).isPresent()) {
        throw new BadRecordException(
            "time lies before 1974, but %s has %s: to say which column has the link's time, %s"
                .formatted(
                    CellText.shown(layout.titles().get(column)),
                    CellText.shown(text),
                    Columns.advice("time=TITLE")));
      }
    }
    return OptionalLong.empty();
  }

  /**
   * A local time waits for its zone, unless it ends its row and follows rows that have zones: then
   * the row was probably cut short.
   */
  private long millisIn(TableLayout layout, int column, String time) throws BadRecordException {
    if (!DeviceTimeParser.isLocal(time)) {
      long millis = CellText.timeMillis(time, nowMillis);
      hasSeenWholeTime = true;
      return millis;
    }
    DeviceTimeParser own = times.under(layout.titles().get(column));
    if (own.statedZone() == null && hasSeenWholeTime && column == layout.titles().size() - 1) {
      throw new BadRecordException(
          "time has no zone: state one with --time-zone or time_zone=, or write %s in RFC 3339, with a time zone"
              .formatted(CellText.shown(time)));
    }
    return CellText.timeMillis(own.zoned(time), nowMillis);
  }

  private OptionalLong likelyTime(TableLayout layout, int column, String cell) {
    try {
      long millis = millisIn(layout, column, cell.strip());
      return millis < FIRST_LIKELY_MILLIS ? OptionalLong.empty() : OptionalLong.of(millis);
    } catch (BadRecordException _) {
      return OptionalLong.empty();
    }
  }

  private static String kindIn(TableLayout layout, Cells row) {
    String own = label(layout, row, Field.KIND);
    String protocol = label(layout, row, Field.PROTOCOL);
    return !own.isEmpty() || protocol.isEmpty()
        ? own
        : LinkKinds.connection(
            withoutFraction(protocol), withoutFraction(label(layout, row, Field.PORT)));
  }

  /** In a column of numbers that has an empty cell, pandas writes 22 as 22.0. */
  private static String withoutFraction(String cell) {
    String text = cell.strip();
    return text.endsWith(".0") ? text.substring(0, text.length() - ".0".length()) : text;
  }

  private List<String> checked(List<String> tags) throws BadRecordException {
    for (String one : tags) {
      tag.set(one);
    }
    return tags;
  }
}
