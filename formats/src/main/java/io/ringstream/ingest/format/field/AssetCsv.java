package io.ringstream.ingest.format.field;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import de.siegmar.fastcsv.reader.FieldMismatchStrategy;
import io.ringstream.api.Code;
import io.ringstream.api.Refusal;
import io.ringstream.api.SiteNames;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/** Reads an admin's list of assets, which is CSV with a header. */
public final class AssetCsv {
  public static final int MAX_BYTES = 4 << 20;
  public static final int MAX_ROWS = 50_000;
  private static final List<String> TITLES = List.of("name", "address", "from", "until", "site");
  private static final Pattern NAME = Pattern.compile("[\\p{L}\\p{N}_][\\p{L}\\p{N}_.-]{0,252}");
  private static final int DATE_CHARS = "2026-01-01".length();
  private static final int QUOTED_CHARS = 64;

  private final Assets assets = new Assets();
  private List<String> titles = List.of();

  private AssetCsv() {}

  /** Throws a refusal that names the first bad line. */
  public static Assets parse(String csv) {
    String text = csv.startsWith("\ufeff") ? csv.substring(1) : csv;
    var list = new AssetCsv();
    long line = 1;
    try (var rows =
        CsvReader.builder()
            .fieldSeparator(separatorOf(text))
            .missingFieldStrategy(FieldMismatchStrategy.IGNORE)
            .extraFieldStrategy(FieldMismatchStrategy.IGNORE)
            .ofCsvRecord(text)) {
      for (CsvRecord row : rows) {
        line = row.getStartingLineNumber();
        list.read(row.getFields().stream().map(String::strip).toList());
      }
      if (list.titles.isEmpty()) {
        throw new BadRecordException("the header is missing, such as name,address");
      }
      return list.assets;
    } catch (BadRecordException | CsvParseException | IOException bad) {
      throw new Refusal(
          Code.INVALID_REQUEST,
          "Line %d of the assets: %s.".formatted(line, bad.getMessage()),
          Map.of("line", line));
    }
  }

  /** No title has one of these marks, so the first is the header's separator. */
  private static char separatorOf(String text) {
    int first = CharMatcher.anyOf(",;\t").indexIn(text);
    return first < 0 ? ',' : text.charAt(first);
  }

  private void read(List<String> cells) throws BadRecordException {
    if (cells.stream().allMatch(String::isEmpty)) {
      return;
    }
    if (titles.isEmpty()) {
      readHeader(cells);
    } else {
      readAsset(cells);
    }
  }

  private void readHeader(List<String> cells) throws BadRecordException {
    titles = cells.stream().map(Ascii::toLowerCase).toList();
    for (String title : titles) {
      if (!TITLES.contains(title) || titles.indexOf(title) != titles.lastIndexOf(title)) {
        throw new BadRecordException(
            "the header may have each of %s once, but it has '%s'"
                .formatted(TITLES, Ascii.truncate(title, QUOTED_CHARS, "...")));
      }
    }
    if (!titles.contains("name")) {
      throw new BadRecordException("the header needs the column 'name'");
    }
  }

  private void readAsset(List<String> cells) throws BadRecordException {
    if (cells.size() > titles.size()) {
      throw new BadRecordException("the row has more cells than the header");
    } else if (assets.rows() == MAX_ROWS) {
      throw new BadRecordException("the list may have " + MAX_ROWS + " rows");
    }
    String name = cell(cells, "name");
    String machine = EntityNameNormalizer.machine(name);
    if (machine == null
        || !NAME.matcher(name).matches()
        || EntityNameNormalizer.host(name) != null) {
      throw new BadRecordException("name must be a machine's, such as pc1.corp.example");
    }
    long fromMillis = millis(cell(cells, "from"), Long.MIN_VALUE);
    long untilMillis = millis(cell(cells, "until"), Long.MAX_VALUE);
    if (fromMillis >= untilMillis) {
      throw new BadRecordException("until must be later than from");
    }
    assets.addName(machine);
    if (!cell(cells, "address").isEmpty()) {
      assets.addAddress(addressIn(cells), new Assets.Lease(machine, fromMillis, untilMillis));
    }
  }

  private String addressIn(List<String> cells) throws BadRecordException {
    String host = EntityNameNormalizer.host(cell(cells, "address"));
    if (host == null || EntityNameNormalizer.isOfEveryMachine(host)) {
      throw new BadRecordException("address must be one IPv4 or IPv6 address, and not loopback");
    }
    String site = cell(cells, "site");
    return site.isEmpty() ? host : EntityNameNormalizer.atSite(SiteNames.normalize(site), host);
  }

  private String cell(List<String> cells, String title) {
    int column = titles.indexOf(title);
    return column < 0 || column >= cells.size() ? "" : cells.get(column);
  }

  private static long millis(String time, long ifEmpty) throws BadRecordException {
    return time.isEmpty()
        ? ifEmpty
        : TimestampParser.rfc3339(time.length() == DATE_CHARS ? time + "T00:00:00Z" : time);
  }
}
