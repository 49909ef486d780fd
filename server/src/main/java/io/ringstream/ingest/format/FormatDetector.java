package io.ringstream.ingest.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import io.ringstream.ingest.format.logs.ZeekDefaultColumns;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Detects the format of a file from its first record. */
final class FormatDetector {
  private FormatDetector() {}

  static Optional<BodyFormat> of(byte[] head) {
    String text = new String(head, UTF_8).replace("\ufeff", "").stripLeading();
    if (text.startsWith("{") || text.startsWith("[")) {
      return byKeys(keysOfFirstObject(text));
    }
    if (text.startsWith("#separator") || text.startsWith("#fields") || text.startsWith("#path")) {
      return Optional.of(BodyFormat.ZEEK);
    }
    // A row such as "cn=ann,dc=corp host:1" fits two formats, so a later one has to decide.
    List<String> rows = text.lines().filter(line -> !EdgeListFormat.words(line).isEmpty()).toList();
    int whole = text.endsWith("\n") || rows.size() < 2 ? rows.size() : rows.size() - 1;
    for (int at = 0; at < rows.size(); at++) {
      Set<BodyFormat> fitting = byRow(rows.get(at));
      if (fitting.size() < 2 && (at < whole || fitting.contains(BodyFormat.CSV))) {
        return fitting.stream().findFirst();
      }
    }
    return Optional.empty();
  }

  /** A record with the keys of two formats is neither's, as the wrong guess would skip them all. */
  private static Optional<BodyFormat> byKeys(Set<String> keys) {
    boolean isOcsf = keys.contains("class_uid");
    boolean isSuricata = keys.contains("event_type") && keys.contains("timestamp");
    if (keys.contains("src") && keys.contains("dst")) {
      boolean mayBeLog = isOcsf || isSuricata || keys.contains("ts");
      return mayBeLog ? Optional.empty() : Optional.of(BodyFormat.LINKS);
    } else if (isOcsf) {
      return Optional.of(BodyFormat.OCSF);
    } else if (isSuricata) {
      return Optional.of(BodyFormat.SURICATA);
    } else if (keys.contains("ts") && !keys.contains("src")) {
      return Optional.of(BodyFormat.ZEEK);
    } else if (keys.contains("@timestamp")) {
      return Optional.of(BodyFormat.ECS);
    }
    return Optional.empty();
  }

  private static Set<BodyFormat> byRow(String row) {
    if (row.chars().anyMatch(c -> c == '\ufffd' || (c < ' ' && c != '\t'))) {
      return Set.of();
    } else if (ZeekDefaultColumns.of(row) != null) {
      return Set.of(BodyFormat.ZEEK);
    } else if (row.endsWith("}") && row.contains("\"")) {
      return Set.of(); // The second half of a line of JSON.
    }
    List<String> words = EdgeListFormat.words(row);
    boolean isEdge = words.size() == 2 || (words.size() == 3 && words.get(2).matches("[-0-9.]+"));
    if (row.contains(",") && !row.contains("\t")) {
      boolean isSurelyCsv =
          !isEdge || row.startsWith("\"") || new CsvLines().next(row) == CsvLines.Kind.HEADER;
      return isSurelyCsv ? Set.of(BodyFormat.CSV) : Set.of(BodyFormat.CSV, BodyFormat.EDGES);
    }
    // An edge list has no header, so "src dst" would be saved as a link.
    boolean isHeader = words.size() == 2 && CsvHeader.columnsOf(words) != null;
    return isEdge && !isHeader ? Set.of(BodyFormat.EDGES) : Set.of();
  }

  private static Set<String> keysOfFirstObject(String text) {
    var keys = new HashSet<String>();
    try (JsonParser json = new JsonFactory().createParser(text)) {
      if (json.nextToken() == JsonToken.START_ARRAY) {
        json.nextToken();
      }
      for (String key = json.nextFieldName(); key != null; key = json.nextFieldName()) {
        keys.add(key);
        json.nextToken();
        json.skipChildren();
      }
      return keys;
    } catch (IOException _) {
      // The head may end in the middle of the object, and the keys so far may be enough.
      return keys;
    }
  }
}
