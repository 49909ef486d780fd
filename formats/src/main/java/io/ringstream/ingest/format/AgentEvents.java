package io.ringstream.ingest.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import io.ringstream.api.Code;
import io.ringstream.api.Refusal;
import io.ringstream.api.SenderFact;
import io.ringstream.ingest.format.field.BadRecordException;
import io.ringstream.ingest.format.mapping.Mapping;
import io.ringstream.ingest.format.mapping.RecordArrayStream;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.regex.Pattern;

/**
 * Reads each event of an agent's request by itself: opens its wrapper, finds its format, and parses
 * its records. A header holds for the later events of its own stream, and for no others.
 */
final class AgentEvents {
  private static final int MAX_STREAMS_WITH_HEADERS = 1000;
  private static final int MAX_WRAPPERS = 3;
  private static final Pattern LONE_SURROGATE = Pattern.compile("\\p{Cs}");

  /**
   * What the protocol says about an event.
   *
   * @param named the format that the sender states
   * @param fallback the format of an event that shows none
   * @param stream equal for the events of one file or connection
   * @param namesPipeline whether the sender expects an ingest pipeline to run
   * @param time for a record that has none, or empty
   */
  record Source(
      Optional<BodyFormat> named,
      Optional<BodyFormat> fallback,
      String stream,
      boolean namesPipeline,
      String time) {}

  private record Table(HashCode stream, BodyFormat format) {}

  private final ParsedBodyBuilder packer;
  private final AgentBody body;
  private final String defaultFormat;
  private final Function<BodyFormat, FormatReader> newReader;
  private final Map<BodyFormat, FormatReader> withoutHeader = new HashMap<>();
  private final Map<Table, FormatReader> withHeader = new HashMap<>();
  private final Map<HashCode, BodyFormat> formatOfLastHeader = new HashMap<>();
  private final byte[] buffer = new byte[RecordBuffer.USUAL_BYTES];

  private boolean usesHeader;

  /** {@code defaultFormat} is what the request or its token states, or empty. */
  AgentEvents(
      ParsedBodyBuilder packer,
      AgentBody body,
      String defaultFormat,
      Function<BodyFormat, FormatReader> newReader) {
    this.packer = packer;
    this.body = body;
    this.defaultFormat = defaultFormat;
    this.newReader = newReader;
  }

  void add(int number, Source source, String event) throws IOException {
    packer.beginEvent(number, source.time());
    try {
      read(source, event, 0);
    } catch (BadRecordException bad) {
      reject(number, bad.detail());
    }
  }

  /**
   * Like {@link #add}, but returns the refusal of an event that lacks a fact, if that event can be
   * sent again by itself. It cannot if some of its lines gave links, or if it needs a header from
   * this request.
   */
  Optional<Refusal> addOrHold(int number, Source source, String event) throws IOException {
    int linksBefore = packer.links();
    try {
      add(number, source, event);
      return Optional.empty();
    } catch (Refusal refusal) {
      if (SenderFact.missingIn(refusal).isEmpty() || packer.links() > linksBefore || usesHeader) {
        throw refusal;
      }
      return Optional.of(refusal);
    }
  }

  void reject(int number, String detail) {
    packer.beginEvent(number, "");
    packer.unreadable(number, detail);
  }

  private void read(Source source, String marked, int wrappers)
      throws IOException, BadRecordException {
    String event = marked.startsWith("\ufeff") ? marked.substring(1) : marked;
    var object = new ShipperWrapper(event);
    boolean isUnfinished = object.awaitsPipeline(source.namesPipeline());
    Optional<String> line = object.open(source.named(), isUnfinished);
    if (line.isPresent()) {
      if (wrappers == MAX_WRAPPERS) {
        throw new BadRecordException("a record may be wrapped " + MAX_WRAPPERS + " times");
      }
      String stream = source.stream() + "\n" + object.origin();
      read(
          new Source(source.named(), source.fallback(), stream, false, source.time()),
          line.get(),
          wrappers + 1);
      return;
    }
    HashCode stream = Hashing.murmur3_128().hashUnencodedChars(source.stream());
    BodyFormat format =
        source
            .named()
            .or(object::ownFormat)
            .or(() -> Optional.ofNullable(formatOfLastHeader.get(stream)))
            .or(source::fallback)
            .or(() -> body.exactlyNamed(defaultFormat))
            .orElseThrow(() -> unrecognized(event));
    if (format == BodyFormat.ECS && isUnfinished) {
      throw new BadRecordException(
          "an ingest pipeline was to complete this document, and none runs here, so send the log's own lines without a module or pipeline");
    }
    if (format == BodyFormat.ECS && object.lacksFieldsOfEcs()) {
      throw new BadRecordException("it has no field of an ECS event, and wraps no known record");
    }
    var bytes = new ByteArrayInputStream(recordsIn(event, format).getBytes(UTF_8));
    readerOf(stream, format, event)
        .readAll(new RecordBuffer(RecordArrayStream.of(bytes, format.recordKeys()), buffer));
  }

  /** Throws a refusal instead, if the reply would confirm an event that a mapping could read. */
  private BadRecordException unrecognized(String event) {
    if (!body.repliesByEvent()
        && !defaultFormat.equals(SenderFact.SKIP)
        && !FormatDetector.isBroken(event)) {
      throw packer.missing(SenderFact.DEFAULT_FORMAT);
    }
    return new BadRecordException(
        "its format was not recognised, so name the index or source type after it");
  }

  private static String recordsIn(String event, BodyFormat format) {
    if (event.startsWith("{") || event.startsWith("[")) {
      // UTF-8 cannot hold half a character. Escaped, it costs the record only if it is in a name.
      return !ShipperWrapper.hasSurrogate(event)
          ? event
          : LONE_SURROGATE
              .matcher(event)
              .replaceAll(it -> "\\\\u" + HexFormat.of().toHexDigits(it.group().charAt(0)));
    }
    boolean isOneOfCef =
        format.mapping().filter(it -> it.input() == Mapping.Input.CEF).isPresent()
            && event.indexOf("CEF:") == event.lastIndexOf("CEF:");
    return isOneOfCef ? event.replace('\n', ' ') : event; // Its values may have line breaks.
  }

  private FormatReader readerOf(HashCode stream, BodyFormat format, String event) {
    var table = new Table(stream, format);
    if (!format.hasHeaderIn(event)) {
      FormatReader reader = withHeader.get(table);
      usesHeader = reader != null;
      return reader != null ? reader : withoutHeader.computeIfAbsent(format, newReader);
    }
    usesHeader = true;
    formatOfLastHeader.put(stream, format);
    FormatReader reader = withHeader.computeIfAbsent(table, _ -> newReader.apply(format));
    if (withHeader.size() > MAX_STREAMS_WITH_HEADERS) {
      throw new Refusal(
          Code.TOO_LARGE,
          "A request may have the headers of %d files. Send smaller batches."
              .formatted(MAX_STREAMS_WITH_HEADERS));
    }
    return reader;
  }
}
