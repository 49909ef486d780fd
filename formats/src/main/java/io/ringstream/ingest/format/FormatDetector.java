package io.ringstream.ingest.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.google.common.base.CharMatcher;
import io.ringstream.ingest.format.field.EntityNameNormalizer;
import io.ringstream.ingest.format.logs.ZeekDefaultColumns;
import io.ringstream.ingest.format.mapping.CefLines;
import io.ringstream.ingest.format.table.Columns;
import io.ringstream.ingest.format.table.CsvTable;
import java.io.IOException;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Detects the format of a file from its first record. */
final class FormatDetector {
  private static final CharMatcher CSV_MARKS = CharMatcher.anyOf(",;|\"");

  private static final JsonFactory JSON = new JsonFactory();
  private static final Set<String> RECORD_KEYS = Set.of("Records", "records", "value");

  /** A row in the default layout, or a header with both addresses. */
  private static final Pattern VPC_FLOW =
      Pattern.compile(
          "\\d{1,2} \\w++ eni-|(?=[a-z -]*\\bsrcaddr\\b)(?=[a-z -]*\\bstart\\b)[a-z -]*\\bdstaddr\\b");

  private static final Pattern ZEEK_HEADER =
      Pattern.compile("#(?:set_separator|empty_field|unset_field|open|types|close)\t");

  /** The six columns with which Zeek's logs of connections begin, whatever others they have. */
  private static final Pattern ZEEK_ROW =
      Pattern.compile("\\d{9,10}\\.\\d++\tC\\w++(?:\t[\\p{XDigit}.:]++\t\\d++){2}\t");

  /** A link's own keys, and those that shippers add to anything. */
  private static final Set<String> LINK_KEYS =
      Set.of(
          "src",
          "dst",
          "time",
          "sensor",
          "tags",
          "kind",
          "sender",
          "received",
          "@timestamp",
          "@version",
          "host");

  private static final Set<String> FIREWALL_KEYS =
      Set.of("cefVersion", "deviceVendor", "act", "dpt");

  private FormatDetector() {}

  /** The format of an event, which may be any line of a log. Any text can pass for a table. */
  static Optional<BodyFormat> ofEvent(String event) {
    return !event.startsWith("{")
            && (ZEEK_HEADER.matcher(event).lookingAt() || ZEEK_ROW.matcher(event).lookingAt())
        ? Optional.of(BodyFormat.ZEEK)
        : of(event, null);
  }

  /** Whether no format or mapping could read the event: it is blank, binary, or damaged JSON. */
  static boolean isBroken(String event) {
    String text = event.strip();
    if (!text.startsWith("{")) {
      return text.lines().allMatch(FormatDetector::isBinary);
    }
    try (JsonParser json = JSON.createParser(text)) {
      json.nextToken();
      json.skipChildren();
      return false;
    } catch (IOException _) {
      return true;
    }
  }

  static Optional<BodyFormat> of(byte[] head, Columns columns) {
    return of(new String(head, UTF_8), columns);
  }

  /** Without {@code columns}, nothing is taken for a table. */
  private static Optional<BodyFormat> of(String head, @Nullable Columns columns) {
    String text = head.replace("\ufeff", "").stripLeading();
    if (text.startsWith("{") || text.startsWith("[")) {
      return byKeys(keysOfFirstObject(text));
    }
    if (text.startsWith("#separator") || text.startsWith("#fields") || text.startsWith("#path")) {
      return Optional.of(BodyFormat.ZEEK);
    }
    List<String> rows =
        text.lines()
            .filter(line -> !line.startsWith("//") && !EdgeLine.of(line).words().isEmpty())
            .toList();
    if (rows.isEmpty() || isBinaryOrHalfOfJson(rows.getFirst())) {
      return Optional.empty();
    } else if (rows.getFirst().startsWith("{")) {
      return byKeys(keysOfFirstObject(String.join("\n", rows)));
    } else if (CefLines.isCef(rows.getFirst())) {
      return Optional.of(BodyFormat.CEF);
    } else if (VPC_FLOW.matcher(rows.getFirst()).lookingAt()) {
      return Optional.of(BodyFormat.VPCFLOW);
    } else if (ZeekDefaultColumns.of(rows.getFirst()) != null) {
      return Optional.of(BodyFormat.ZEEK);
    }
    return columns == null ? Optional.empty() : ofTable(text, rows, columns);
  }

  /** A record with the keys of two formats is neither's, as the wrong guess would skip them all. */
  private static Optional<BodyFormat> byKeys(Map<String, String> fields) {
    Set<String> keys = fields.keySet();
    boolean isOcsf = keys.contains("class_uid");
    // A shipper that parses a record's time may move it to @timestamp.
    boolean isStamped = keys.contains("@timestamp");
    boolean isSuricata =
        keys.contains("event_type")
            && (keys.contains("timestamp") || (isStamped && keys.contains("src_ip")));
    if (keys.contains("ts") && keys.contains("note") && keys.contains("suppress_for")) {
      return Optional.of(BodyFormat.ZEEK); // Its notice.log has src and dst.
    } else if (keys.contains("src") && keys.contains("dst")) {
      boolean mayBeLog = isOcsf || isSuricata || keys.contains("ts") || mayBeOfFirewall(fields);
      return mayBeLog ? Optional.empty() : Optional.of(BodyFormat.LINKS);
    } else if (isOcsf) {
      return Optional.of(BodyFormat.OCSF);
    } else if (isSuricata) {
      return Optional.of(BodyFormat.SURICATA);
    } else if (isWindows(keys)) {
      return Optional.of(BodyFormat.WINDOWS);
    } else if (keys.contains("eventType")
        && (keys.contains("published") || (isStamped && keys.contains("actor")))) {
      return Optional.of(BodyFormat.OKTA);
    } else if (keys.contains("eventSource")
        && (keys.contains("eventTime") || (isStamped && keys.contains("eventName")))) {
      return Optional.of(BodyFormat.CLOUDTRAIL);
    } else if (isEntra(keys)) {
      return Optional.of(BodyFormat.ENTRA);
    } else if ((keys.contains("ts") || (isStamped && keys.contains("id.orig_h")))
        && !keys.contains("src")) {
      return Optional.of(BodyFormat.ZEEK);
    } else if (isStamped) {
      return Optional.of(BodyFormat.ECS);
    }
    return Optional.empty();
  }

  /** As a link, such a record would lose its time, its outcome and the types of its names. */
  private static boolean mayBeOfFirewall(Map<String, String> fields) {
    return !LINK_KEYS.containsAll(fields.keySet())
        && (!Collections.disjoint(FIREWALL_KEYS, fields.keySet())
            || EntityNameNormalizer.host(fields.getOrDefault("src", "")) != null
            || EntityNameNormalizer.host(fields.getOrDefault("dst", "")) != null);
  }

  private static boolean isWindows(Set<String> keys) {
    return keys.contains("winlog")
        || (keys.contains("EventID") && (keys.contains("Hostname") || keys.contains("Computer")))
        || (keys.contains("event_id") && keys.contains("computer_name"));
  }

  private static boolean isEntra(Set<String> keys) {
    return (keys.contains("tenantId") && keys.contains("operationName"))
        || (keys.contains("createdDateTime") && keys.contains("userPrincipalName"))
        || (keys.contains("@timestamp")
            && keys.contains("userPrincipalName")
            && keys.contains("appId"))
        || (keys.contains("ResultType") && keys.contains("UserPrincipalName"));
  }

  private static boolean isBinary(String row) {
    return row.chars().anyMatch(c -> c < ' ' && c != '\t');
  }

  private static boolean isBinaryOrHalfOfJson(String row) {
    return isBinary(row) || (!row.startsWith("{") && row.endsWith("}") && row.contains("\""));
  }

  /**
   * CSV is always a safe answer, since it is refused unless its layout is stated. An edge list has
   * no header, so it is only recognised by a first line that could not be one.
   */
  private static Optional<BodyFormat> ofTable(String text, List<String> rows, Columns columns) {
    String first = rows.getFirst();
    EdgeLine edge = EdgeLine.of(first);
    if (columns.impliesCsv()) {
      return Optional.of(BodyFormat.CSV);
    }
    boolean hasCsvMarks = CSV_MARKS.matchesAnyOf(first);
    if (columns.listed().isPresent()) {
      // A row such as "cn=ann,dc=corp host:1" fits both formats.
      boolean fitsBoth =
          hasCsvMarks && edge.words().size() == columns.listed().get().titles().size();
      return fitsBoth
          ? Optional.empty()
          : Optional.of(hasCsvMarks ? BodyFormat.CSV : BodyFormat.EDGES);
    }
    if (!hasCsvMarks && edge.isSurelyALink()) {
      return Optional.of(BodyFormat.EDGES);
    }
    boolean isTable =
        ((hasCsvMarks || edge.hasTabs()) && !first.contains("\ufffd"))
            || text.lines().anyMatch(line -> CsvTable.isHeader(line, columns));
    return isTable ? Optional.of(BodyFormat.CSV) : Optional.empty();
  }

  /** Only src and dst come with their values, unless those are nested. */
  private static Map<String, String> keysOfFirstObject(String text) {
    var keys = new HashMap<String, String>();
    try (JsonParser json = JSON.createParser(text)) {
      if (json.nextToken() == JsonToken.START_ARRAY) {
        json.nextToken();
      }
      for (String key = json.nextFieldName(); key != null; key = json.nextFieldName()) {
        keys.put(key, "");
        if (json.nextToken() == JsonToken.START_ARRAY
            && RECORD_KEYS.contains(key)
            && keys.keySet().stream().filter(it -> !it.startsWith("@odata")).count() == 1) {
          json.nextToken(); // Goes on with the keys of the first record.
        } else if (!(json.hasToken(JsonToken.START_OBJECT)
            && key.equals("detail")
            && keys.containsKey("detail-type"))) {
          // EventBridge has the record in detail, so that one's keys are read too.
          if (key.equals("src") || key.equals("dst")) {
            keys.put(key, json.getValueAsString(""));
          }
          json.skipChildren();
        }
      }
      return keys;
    } catch (IOException _) {
      // The head may end in the middle of the object, and the keys so far may be enough.
      return keys;
    }
  }
}
