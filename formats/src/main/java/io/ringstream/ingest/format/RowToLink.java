package io.ringstream.ingest.format;

import static io.ringstream.ingest.format.field.TimestampParser.FIRST_LIKELY_MILLIS;

import io.ringstream.ingest.format.field.BadRecordException;
import io.ringstream.ingest.format.field.LinkFieldBuffer;
import io.ringstream.ingest.format.field.LinkKinds;
import io.ringstream.ingest.format.field.SharedNames;
import io.ringstream.ingest.format.field.SkipReason;
import io.ringstream.ingest.format.table.CellText;
import io.ringstream.ingest.format.table.Cells;
import io.ringstream.ingest.format.table.Columns;
import io.ringstream.ingest.format.table.Field;
import io.ringstream.ingest.format.table.TableLayout;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;

/** Turns a row of CSV or of an edge list into a link, unless its cells cannot be meant as one. */
final class RowToLink {
  private static final String EARLY_WARNING =
      "Some times are numbers too small for seconds since 1970: those links were saved with dates before 1974, so a cut by age will drop them.";

  private static final String COMMA_WARNING =
      "Some cells of tags have commas, and each was saved as one tag. Separate tags by semicolons.";
  private static final String SHARED_NAME_WARNING =
      "Some rows name loopback or an anonymous or built-in account, which would join strangers. Those names were left out, and any other name in such a row was linked to itself. To keep them, use the links format.";

  /** R and pandas write these for a missing value, but people and machines have them too. */
  private static final Set<String> SHORT_NAMES = Set.of("NA", "nan", "NaT");

  private static final String SHORT_NAME_WARNING =
      "Some names are NA, nan or NaT after their prefix, and were saved as they are. If those stand for missing values, they join strangers: cut their links.";

  /** The first title in Wireshark's exports, whose times count from the start of the capture. */
  private static final String PACKET_NUMBER = "No.";

  private static final List<Field> TEXT_FIELDS =
      List.of(Field.SRC, Field.DST, Field.SENSOR, Field.KIND);

  private final ParsedBodyBuilder packer;
  private final long nowMillis;
  private final LinkFieldBuffer src = LinkFieldBuffer.name("src");
  private final LinkFieldBuffer dst = LinkFieldBuffer.name("dst");
  private final LinkFieldBuffer sensor = LinkFieldBuffer.sensor();
  private final LinkFieldBuffer kind = LinkFieldBuffer.kind();
  private final LinkFieldBuffer tag = LinkFieldBuffer.tag();

  RowToLink(ParsedBodyBuilder packer, long nowMillis) {
    this.packer = packer;
    this.nowMillis = nowMillis;
  }

  void add(TableLayout layout, Cells row) throws BadRecordException {
    requireFits(layout, row);
    if (layout.origin() != TableLayout.Origin.EXPORT) {
      requireNames(layout.text(row, Field.SRC), layout.text(row, Field.DST));
    }
    String tagsCell = layout.text(row, Field.TAGS);
    List<String> exportedTags = TagsCell.asJsonList(ExportedCell.restore(tagsCell));
    List<String> tags = exportedTags == null ? TagsCell.separated(tagsCell) : exportedTags;
    packer.requireFewTags(tags, layout.origin() == TableLayout.Origin.EXPORT);
    if (exportedTags != null || layout.origin() == TableLayout.Origin.EXPORT) {
      List<String> restored = row.texts().stream().map(ExportedCell::restore).toList();
      link(layout, new Cells(restored, row.quoted()), tags);
    } else {
      requireNoPadding(layout, row, tags);
      link(layout, row, tags);
      if (tags.size() == 1 && tags.getFirst().contains(",")) {
        packer.warn(COMMA_WARNING);
      }
    }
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

  /** One entity called NULL would join everything that lacks a name. */
  private void requireNames(String from, String to) throws BadRecordException {
    requireValue(Field.SRC, from);
    requireValue(Field.DST, to);
    if (CellText.isTotal(from, to) || CellText.isTotal(to, from)) {
      throw new BadRecordException("this row gives a total, and not a link");
    }
  }

  private void requireValue(Field end, String name) throws BadRecordException {
    String bare = SharedNames.withoutPrefix(name);
    if (bare.length() < name.length() && SHORT_NAMES.contains(bare)) {
      packer.warn(SHORT_NAME_WARNING);
      return;
    }
    boolean isOnlyPrefix = bare.isEmpty() && !name.isEmpty();
    if (isOnlyPrefix || CellText.meansNoValue(bare.startsWith("'-") ? bare.substring(1) : bare)) {
      throw new BadRecordException(
          "%s is %s, which stands for a missing value: if it is a name, send it in the links format"
              .formatted(end.word(), CellText.shown(name)));
    }
  }

  /** RFC 4180 keeps the space in "a, b", and most who write one do not mean it to be kept. */
  private static void requireNoPadding(TableLayout layout, Cells row, List<String> tags)
      throws BadRecordException {
    for (Field field : TEXT_FIELDS) {
      if (isPadded(layout.text(row, field)) && !layout.isQuoted(row, field)) {
        throw new BadRecordException(
            field.word() + " begins or ends with a space: remove it, or put the cell in quotes");
      }
    }
    for (String one : tags) {
      if (isPadded(one)) {
        throw new BadRecordException(
            "a tag begins or ends with a space: remove it, or list the tags in JSON");
      }
    }
  }

  private static boolean isPadded(String text) {
    return !text.isEmpty()
        && (Character.isSpaceChar(text.charAt(0))
            || Character.isSpaceChar(text.charAt(text.length() - 1)));
  }

  private void link(TableLayout layout, Cells row, List<String> tags) throws BadRecordException {
    String time = layout.text(row, Field.TIME).strip();
    long timeMillis = layout.has(Field.TIME) ? CellText.timeMillis(time, nowMillis) : nowMillis;
    if (timeMillis < FIRST_LIKELY_MILLIS) {
      timeMillis = laterTime(layout, row).orElse(timeMillis);
    }
    boolean isEarly = timeMillis < FIRST_LIKELY_MILLIS && CellText.isNumber(time);
    if (isEarly && layout.titles().getFirst().equalsIgnoreCase(PACKET_NUMBER)) {
      throw new BadRecordException(
          "time counts from the start of the capture: have Wireshark show seconds since 1970");
    }
    String ownSensor = layout.text(row, Field.SENSOR);
    // An export's link has been saved before, so an empty sensor is what it has.
    boolean hasSensor =
        !ownSensor.isEmpty()
            || (layout.origin() == TableLayout.Origin.EXPORT && layout.has(Field.SENSOR));
    src.set(layout.text(row, Field.SRC));
    dst.set(layout.text(row, Field.DST));
    boolean isSrcShared = isShared(layout, row, Field.SRC);
    boolean isDstShared = isShared(layout, row, Field.DST);
    if (isSrcShared || isDstShared) {
      packer.warn(SHARED_NAME_WARNING);
    }
    if (isSrcShared && isDstShared) {
      packer.skip(SkipReason.NO_ADDRESS);
      return;
    }
    // A name that is linked to itself joins nobody, and a watch on it still sees it.
    packer.link(
        isSrcShared ? dst : src,
        isDstShared ? src : dst,
        timeMillis,
        hasSensor ? sensor.set(ownSensor) : null,
        checked(tags),
        kind.set(kindIn(layout, row)));
    if (isEarly) {
      packer.warn(EARLY_WARNING);
    } else if (timeMillis < FIRST_LIKELY_MILLIS && layout.origin() != TableLayout.Origin.EXPORT) {
      packer.warn(ParsedBodyBuilder.EARLY_DATE_WARNING);
    }
  }

  private static boolean isShared(TableLayout layout, Cells row, Field end) {
    return layout.origin() != TableLayout.Origin.EXPORT
        && SharedNames.contains(layout.text(row, end));
  }

  /** The first likely time under another known title. An unknown title could mean an expiry. */
  private OptionalLong laterTime(TableLayout layout, Cells row) throws BadRecordException {
    for (int column : layout.spareTimeColumns()) {
      OptionalLong millis = likelyTime(row.texts().get(column));
      if (millis.isPresent()) {
        return millis;
      }
    }
    for (int column : layout.possibleTimeColumns()) {
      String text = row.texts().get(column);
      if (CellText.looksLikeTime(text) && likelyTime(text).isPresent()) {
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

  private OptionalLong likelyTime(String cell) {
    try {
      long millis = CellText.timeMillis(cell.strip(), nowMillis);
      return millis < FIRST_LIKELY_MILLIS ? OptionalLong.empty() : OptionalLong.of(millis);
    } catch (BadRecordException _) {
      return OptionalLong.empty();
    }
  }

  private static String kindIn(TableLayout layout, Cells row) {
    String own = layout.text(row, Field.KIND);
    String protocol = layout.text(row, Field.PROTOCOL);
    return !own.isEmpty() || protocol.isEmpty()
        ? own
        : LinkKinds.connection(
            withoutFraction(protocol), withoutFraction(layout.text(row, Field.PORT)));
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
