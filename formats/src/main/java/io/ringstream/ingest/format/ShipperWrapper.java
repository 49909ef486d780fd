package io.ringstream.ingest.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.filter.FilteringParserDelegate;
import com.fasterxml.jackson.core.filter.JsonPointerBasedFilter;
import com.fasterxml.jackson.core.filter.TokenFilter;
import com.google.common.base.Suppliers;
import com.google.common.hash.Hashing;
import io.ringstream.ingest.format.field.BadRecordException;
import io.ringstream.ingest.format.logs.EcsFormat;
import io.ringstream.ingest.format.logs.JsonFieldScanner;
import io.ringstream.ingest.format.logs.LogFieldValues;
import io.ringstream.ingest.format.logs.LogSchema;
import io.ringstream.ingest.format.logs.LogSchema.Field;
import io.ringstream.ingest.format.mapping.Mapping;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongConsumer;
import java.util.function.Supplier;

/**
 * A JSON object from a shipper. It is either a record, or a wrapper that has a log's line in one
 * field and says in others where the shipper read it.
 */
final class ShipperWrapper {
  private static final JsonFactory JSON =
      JsonFactory.builder().disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES).build();

  private static final LogSchema SCHEMA = new LogSchema();
  private static final Field LINE = EcsFormat.wrappedLine(SCHEMA);

  /** Where OpenTelemetry's collector and Docker's Splunk driver have a line. */
  private static final Field BODY = SCHEMA.field("body.text", "body", "Body", "line");

  /** Where those two and Splunk's loggers have a record that is an object. */
  private static final List<String> INNER_OBJECTS =
      List.of("/body/structured", "/body/flattened", "/body", "/Body", "/line", "/message", "/log");

  private static final Field ORIGINAL = SCHEMA.field("event.original");
  private static final Field ORIGIN =
      SCHEMA.field(
          "agent.id",
          "host",
          "host.name",
          "hostname",
          "log.file.path",
          "log.file.inode",
          "log.source.address",
          "attributes.log.file.name",
          "attributes.log.file.path",
          "resource.attributes.host.name",
          "Attributes.log.file.name",
          "Attributes.log.file.path",
          "tag",
          "file",
          "path",
          "source");
  private static final Field CLIENT =
      SCHEMA.field("source.ip", "source.address", "client.ip", "client.address");
  private static final Field OTHER_END =
      SCHEMA.field(
          "destination.ip",
          "destination.address",
          "destination.domain",
          "server.ip",
          "server.address",
          "server.domain",
          "dns.question.name",
          "tls.client.server_name",
          "url.domain",
          "url.full",
          "url.original",
          "user.name",
          "user.email");
  private static final Field CATEGORY =
      SCHEMA.field("event.kind", "event.category", "event.type", "event.action", "event.code");
  private static final Field CATEGORIES = SCHEMA.field("event.category");
  private static final Field TYPES = SCHEMA.field("event.type");
  private static final Field ACCOUNT = EcsFormat.account(SCHEMA);
  private static final Field SRC = SCHEMA.field("src");
  private static final Field OF_ZEEK = SCHEMA.field("_path", "uid", "id.orig_h", "id_orig_h");
  private static final Field ONLY_OF_ZEEK =
      SCHEMA.field("_path", "@stream", "id.orig_h", "id_orig_h");
  private static final Field ONLY_OF_SURICATA =
      SCHEMA.field("flow_id", "dest_ip", "in_iface", "pcap_cnt", "stats.uptime", "engine.message");
  private static final Field AGENT = SCHEMA.field("agent.type");
  private static final Field MODULE = SCHEMA.field("event.module");
  private static final Field INGESTED = SCHEMA.field("event.ingested");

  private final String text;
  private final LogFieldValues fields;
  private final Supplier<Optional<BodyFormat>> ownFormat = Suppliers.memoize(this::detectFormat);

  /** Text that is not one whole object has no fields, so it wraps nothing. */
  ShipperWrapper(String text) {
    this.text = text;
    this.fields = valuesOf(SCHEMA, text);
  }

  /** Reads the rest of an object that can only be a wrapper, since its format is one of text. */
  static String lineIn(JsonParser json) throws IOException, BadRecordException {
    LogFieldValues fields = SCHEMA.newValues();
    SCHEMA.read(json, fields);
    String line = lineIn(fields.whole());
    if (line.isBlank()) {
      throw new BadRecordException(
          "expected a line of text, or JSON that has one in its field message or log");
    }
    return line;
  }

  /** A shipper that has parsed a line keeps it in event.original, and may reuse message. */
  private static String lineIn(LogFieldValues fields) {
    String original = fields.one(ORIGINAL);
    return !original.isEmpty()
            && (!fields.has(LINE) || FormatDetector.ofEvent(original).isPresent())
        ? original
        : String.join("\n", fields.all(fields.has(LINE) ? LINE : BODY));
  }

  /** The machine and the file that the line came from, as far as the shipper says. */
  String origin() {
    return String.join("\n", fields.oneOfEach(ORIGIN));
  }

  Optional<BodyFormat> ownFormat() {
    return ownFormat.get();
  }

  /**
   * Whether its own format is beyond doubt. Many logs have a field such as ts, event_type, src or
   * user.name, so a format that rests on those alone is a guess.
   */
  boolean showsItsFormat() {
    BodyFormat own = ownFormat().orElse(null);
    if (own == null || !text.startsWith("{") || hasSeveralObjects()) {
      return own != null;
    } else if (own == BodyFormat.ZEEK) {
      return fields.has(ONLY_OF_ZEEK);
    } else if (own == BodyFormat.SURICATA) {
      return fields.has(ONLY_OF_SURICATA);
    } else if (own == BodyFormat.ECS) {
      return fields.has(CATEGORY) || fields.has(MODULE) || fields.has(AGENT, "packetbeat");
    }
    return own != BodyFormat.LINKS;
  }

  /** Whether this object, rather than the line that it seems to wrap, may be of that format. */
  boolean mayBeRecordOf(BodyFormat format, String line) {
    if (format.isText() || FormatDetector.ofEvent(line).isPresent()) {
      return false;
    }
    // One field may be the time that every shipper adds.
    return format
        .mapping()
        .map(Mapping::schema)
        .filter(it -> valuesOf(it, text).fieldCount() > valuesOf(it, line).fieldCount() + 1)
        .isPresent();
  }

  /** Every shipper adds {@code @timestamp}, so that alone does not make an event of ECS. */
  private Optional<BodyFormat> detectFormat() {
    return FormatDetector.ofEvent(text)
        .filter(it -> it != BodyFormat.ECS || hasFieldsOfEcs() || hasSeveralObjects());
  }

  /**
   * Filebeat's modules leave times and outcomes to a pipeline, which sets event.ingested.
   * Packetbeat and Auditbeat write whole events, which a pipeline only enriches.
   */
  boolean awaitsPipeline(boolean namesOne) {
    return namesOne
        ? !fields.has(AGENT, "packetbeat") && !fields.has(AGENT, "auditbeat")
        : fields.has(AGENT, "filebeat") && fields.has(MODULE) && !fields.has(INGESTED);
  }

  /**
   * The line inside, unless the object is itself the record.
   *
   * @param named the format that the sender states
   * @param isUnfinished whether an ingest pipeline was to complete the object
   */
  Optional<String> open(Optional<BodyFormat> named, boolean isUnfinished)
      throws BadRecordException {
    String line = lineIn(fields.whole());
    if (line.isBlank()) {
      return innerObject(named);
    }
    Optional<BodyFormat> own = ownFormat();
    BodyFormat format = named.or(() -> own).orElse(null);
    boolean isWrapper;
    if (format == null || format.isText()) {
      isWrapper = true;
    } else if (format == BodyFormat.ECS) {
      boolean isParsed =
          fields.has(CLIENT) && (fields.has(OTHER_END) || isLogon()) && !isUnfinished;
      isWrapper =
          (!isParsed && FormatDetector.ofEvent(line).isPresent())
              || (own.isEmpty() && line.startsWith("{"));
    } else if (!BodyFormat.builtIn().contains(format)) {
      LogSchema wanted = format.mapping().orElseThrow().schema();
      int surplus = valuesOf(wanted, text).fieldCount() - valuesOf(wanted, line).fieldCount();
      isWrapper =
          format.recordKeys().stream().anyMatch(key -> line.startsWith("{\"" + key + "\""))
              || (fields.has(AGENT, "filebeat")
                  && line.startsWith("{")
                  && !(surplus > 0 && hasDecoded(line)))
              || surplus < 0;
    } else if (own.equals(Optional.of(format))) {
      // Zeek's records are known only by ts, which a wrapper may have too.
      isWrapper =
          format == BodyFormat.ZEEK
              && !fields.has(OF_ZEEK)
              && FormatDetector.ofEvent(line).isPresent();
    } else {
      isWrapper =
          format == BodyFormat.ZEEK || (line.stripLeading().startsWith("{") && !isLink(format));
    }
    return isWrapper ? Optional.of(line) : Optional.empty();
  }

  /** Whether it is one object that has a time and nothing else that an event of ECS could use. */
  boolean lacksFieldsOfEcs() {
    return text.startsWith("{")
        && text.endsWith("}")
        && !hasSeveralObjects()
        && !hasFieldsOfEcs()
        && !fields.has(ACCOUNT);
  }

  /** A record that is an object inside this one, unless this one is a record itself. */
  private Optional<String> innerObject(Optional<BodyFormat> named) {
    Optional<LogSchema> ofMapping =
        named
            .filter(it -> !BodyFormat.builtIn().contains(it))
            .flatMap(BodyFormat::mapping)
            .map(Mapping::schema);
    for (String pointer : INNER_OBJECTS) {
      String key = pointer.substring(pointer.lastIndexOf('/') + 1);
      if (ownFormat().isEmpty() && text.contains(key + '"')) {
        Optional<String> inner =
            objectAt(pointer)
                .filter(
                    it ->
                        ofMapping.isPresent()
                            ? valuesOf(ofMapping.get(), it).fieldCount()
                                > valuesOf(ofMapping.get(), text).fieldCount()
                            : FormatDetector.ofEvent(it).isPresent());
        if (inner.isPresent()) {
          return inner;
        }
      }
    }
    return Optional.empty();
  }

  private Optional<String> objectAt(String pointer) {
    try (JsonParser json =
        new FilteringParserDelegate(
            JSON.createParser(text),
            new JsonPointerBasedFilter(pointer),
            TokenFilter.Inclusion.ONLY_INCLUDE_ALL,
            false)) {
      if (json.nextToken() != JsonToken.START_OBJECT) {
        return Optional.empty();
      }
      int start = (int) json.currentTokenLocation().getCharOffset();
      json.skipChildren();
      return Optional.of(text.substring(start, (int) json.currentLocation().getCharOffset()));
    } catch (IOException broken) {
      return Optional.empty();
    }
  }

  private boolean isLogon() {
    return fields.has(ACCOUNT)
        && (fields.has(CATEGORIES, "authentication") || fields.has(TYPES, "authentication"));
  }

  /** Filebeat can decode a line into a field of its document, and then keeps the line too. */
  private boolean hasDecoded(String line) {
    try (JsonParser ofLine = JSON.createParser(line);
        JsonParser document = JSON.createParser(text)) {
      ofLine.nextToken();
      document.nextToken();
      long wanted = hashOfKeys(ofLine, _ -> {});
      var isFound = new AtomicBoolean();
      hashOfKeys(document, inner -> isFound.compareAndSet(false, inner == wanted));
      return isFound.get();
    } catch (IOException broken) {
      return false;
    }
  }

  /** Hashes an object's keys in any order, and gives the hashes of the objects inside it too. */
  private static long hashOfKeys(JsonParser json, LongConsumer onInner) throws IOException {
    long hash = 0;
    for (String key = json.nextFieldName(); key != null; key = json.nextFieldName()) {
      hash += Hashing.farmHashFingerprint64().hashUnencodedChars(key).asLong();
      if (json.nextToken() == JsonToken.START_OBJECT) {
        onInner.accept(hashOfKeys(json, onInner));
      } else {
        json.skipChildren();
      }
    }
    return hash;
  }

  private boolean isLink(BodyFormat format) {
    return format == BodyFormat.LINKS && fields.has(SRC);
  }

  private boolean hasSeveralObjects() {
    return text.startsWith("[") || text.contains("\n{");
  }

  private boolean hasFieldsOfEcs() {
    return fields.has(CLIENT) || fields.has(OTHER_END) || fields.has(CATEGORY);
  }

  /** Without one, UTF-8 can hold the text as it is. */
  static boolean hasSurrogate(String text) {
    for (int at = 0; at < text.length(); at++) {
      if (Character.isSurrogate(text.charAt(at))) {
        return true;
      }
    }
    return false;
  }

  private static LogFieldValues valuesOf(LogSchema schema, String text) {
    LogFieldValues values = schema.newValues();
    if (!text.stripLeading().startsWith("{")) {
      return values;
    }
    if (text.startsWith("{") && !hasSurrogate(text)) {
      byte[] bytes = text.getBytes(UTF_8);
      byte[] padded = Arrays.copyOf(bytes, bytes.length + JsonFieldScanner.SLACK_BYTES);
      if (schema.scan(padded, 0, bytes.length, values) == bytes.length) {
        return values;
      }
    }
    try (JsonParser json = JSON.createParser(text)) {
      json.nextToken();
      schema.read(json, values);
      return json.nextToken() == null ? values : schema.newValues();
    } catch (IOException broken) {
      return schema.newValues(); // The format's own parser reports the fault.
    }
  }
}
