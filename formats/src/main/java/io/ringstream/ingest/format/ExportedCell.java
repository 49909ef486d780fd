package io.ringstream.ingest.format;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Undoes what the command and the console do to a cell of a CSV export. */
final class ExportedCell {
  private static final String SPELLING = "‹U\\+((?:10|0?[0-9A-F])?[0-9A-F]{4})›";

  /** The apostrophe that an export puts wherever a spreadsheet could see a formula begin. */
  private static final Pattern GUARD =
      Pattern.compile(
          "(^|[;\\t\\r\\n]|‹U\\+000[9AD]›)'(?=(?:[\\p{Z}\\p{C}\"]|"
              + SPELLING
              + "){0,512}+['=+\\-@＝＋－＠])");

  private static final Pattern SPELLED_OUT = Pattern.compile(SPELLING);

  private ExportedCell() {}

  static String restore(String cell) {
    String unguarded = cell.indexOf('\'') < 0 ? cell : GUARD.matcher(cell).replaceAll("$1");
    return unguarded.indexOf('‹') < 0
        ? unguarded
        : SPELLED_OUT
            .matcher(unguarded)
            .replaceAll(mark -> Matcher.quoteReplacement(character(mark.group(1), mark.group())));
  }

  /** No export spells out what is visible in ASCII, so such a mark is a name's own text. */
  private static String character(String hex, String mark) {
    int point = Integer.parseInt(hex, 16);
    return point > ' ' && point <= '~' ? mark : Character.toString(point);
  }
}
