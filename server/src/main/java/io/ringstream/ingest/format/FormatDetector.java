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
    return text.lines()
        .filter(line -> !EdgeListFormat.words(line).isEmpty())
        .findFirst()
        .flatMap(FormatDetector::byRow);
  }

  private static Optional<BodyFormat> byKeys(Set<String> keys) {
    if (keys.contains("class_uid")) {
      return Optional.of(BodyFormat.OCSF);
    } else if (keys.contains("event_type") && keys.contains("timestamp")) {
      return Optional.of(BodyFormat.SURICATA);
    } else if (keys.contains("src") && keys.contains("dst") && !keys.contains("ts")) {
      return Optional.of(BodyFormat.LINKS);
    } else if (keys.contains("ts") && !keys.contains("src")) {
      return Optional.of(BodyFormat.ZEEK);
    } else if (keys.contains("@timestamp")) {
      return Optional.of(BodyFormat.ECS);
    }
    return Optional.empty();
  }

  private static Optional<BodyFormat> byRow(String row) {
    if (row.chars().anyMatch(c -> c == '\ufffd' || (c < ' ' && c != '\t'))) {
      return Optional.empty();
    } else if (ZeekDefaultColumns.of(row) != null) {
      return Optional.of(BodyFormat.ZEEK);
    } else if (row.contains(",") && !row.contains("\t")) {
      return Optional.of(BodyFormat.CSV);
    }
    List<String> words = EdgeListFormat.words(row);
    boolean isEdge = words.size() == 2 || (words.size() == 3 && words.get(2).matches("[-0-9.]+"));
    return isEdge ? Optional.of(BodyFormat.EDGES) : Optional.empty();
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
