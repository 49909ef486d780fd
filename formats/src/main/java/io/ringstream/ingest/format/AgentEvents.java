package io.ringstream.ingest.format;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Ascii;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import io.ringstream.api.Code;
import io.ringstream.api.Refusal;
import io.ringstream.api.SenderFact;
import io.ringstream.ingest.format.field.BadRecordException;
import io.ringstream.ingest.format.field.SkipReason;
import io.ringstream.ingest.format.mapping.Mapping;
import io.ringstream.ingest.format.mapping.RecordArrayStream;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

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
  private final String sender;
  private final Function<BodyFormat, FormatReader> newReader;
  private final Map<BodyFormat, FormatReader> withoutHeader = new HashMap<>();
  private final Map<Table, FormatReader> withHeader = new HashMap<>();
  private final Map<HashCode, BodyFormat> formatOfLastHeader = new HashMap<>();
  private final byte[] buffer = new byte[RecordBuffer.USUAL_BYTES];

  private final boolean putsStatedFirst;
  private boolean usesHeader;

  AgentEvents(
      ParsedBodyBuilder packer,
      AgentBody body,
      ParseOptions reading,
      Function<BodyFormat, FormatReader> newReader) {
    this.packer = packer;
    this.body = body;
    this.defaultFormat = reading.stated(SenderFact.DEFAULT_FORMAT).orElse("");
    this.sender = reading.sender();
    this.putsStatedFirst = reading.naming().hasFourthRules();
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
      if (source.named().isEmpty() && readsAsRecord(source, object, event, line.get())) {
        return;
      }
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
    HashCode stream = streamOf(source);
    if (source.named().isPresent()) {
      packer.accept(tryOut(source.named().get(), stream, object, event, isUnfinished));
      return;
    }
    Optional<BodyFormat> own = object.ownFormat();
    // A format of text would take the message of another format's record for its row.
    Optional<BodyFormat> stated =
        statedFormat(source, stream).filter(it -> own.isEmpty() || !it.isText());
    boolean isSure =
        object.showsItsFormat() || (isUnfinished && own.equals(Optional.of(BodyFormat.ECS)));
    // The order of authority: what the record shows, what is stated, and then a guess.
    var outcomes = new HashMap<BodyFormat, Trial>(4);
    for (Optional<BodyFormat> next :
        isSure || !putsStatedFirst ? List.of(own, stated) : List.of(stated, own)) {
      if (next.isPresent() && !outcomes.containsKey(next.get())) {
        Trial outcome = tryOut(next.get(), stream, object, event, isUnfinished);
        // Only a record of JSON can fit two formats.
        if (outcome.provesFormat() || (isSure && !event.startsWith("{"))) {
          packer.accept(outcome);
          return;
        }
        outcomes.put(next.get(), outcome);
      }
    }
    BodyFormat judge =
        (isSure ? own : stated.or(() -> own.filter(it -> settles(it, outcomes.get(it)))))
            .orElseThrow(() -> unrecognized(event));
    packer.accept(requireNonNull(outcomes.get(judge)));
  }

  /**
   * That a guessed format finds no link proves nothing. But a bad link is bad in any case, and the
   * reader of Zeek skips only what it knows to be from one of Zeek's logs.
   */
  private static boolean settles(BodyFormat guess, @Nullable Trial outcome) {
    return guess == BodyFormat.LINKS
        || (guess == BodyFormat.ZEEK
            && outcome != null
            && outcome.skips.equals(List.of(SkipReason.OTHER_KIND)));
  }

  /** A record of the stated format may have a field such as message, and so look like a wrapper. */
  private boolean readsAsRecord(Source source, ShipperWrapper object, String event, String line)
      throws IOException {
    HashCode stream = streamOf(source);
    Optional<BodyFormat> stated = statedFormat(source, stream);
    if (stated.isEmpty() || !object.mayBeRecordOf(stated.get(), line)) {
      return false;
    }
    Trial outcome = tryOut(stated.get(), stream, object, event, false);
    boolean isRecord = outcome.provesFormat() || outcome.faults.isEmpty();
    if (isRecord) {
      packer.accept(outcome);
    }
    return isRecord;
  }

  private static HashCode streamOf(Source source) {
    return Hashing.murmur3_128().hashUnencodedChars(source.stream());
  }

  private Optional<BodyFormat> statedFormat(Source source, HashCode stream) {
    return Optional.ofNullable(formatOfLastHeader.get(stream))
        .or(source::fallback)
        .or(() -> body.exactlyNamed(defaultFormat));
  }

  private Trial tryOut(
      BodyFormat format, HashCode stream, ShipperWrapper object, String event, boolean isUnfinished)
      throws IOException {
    if (format == BodyFormat.ECS && isUnfinished) {
      return Trial.unreadable(
          "an ingest pipeline was to complete this document, and none runs here, so send the log's own lines without a module or pipeline");
    }
    if (format == BodyFormat.ECS && object.lacksFieldsOfEcs()) {
      return Trial.unreadable("it has no field of an ECS event, and wraps no known record");
    }
    var bytes = new ByteArrayInputStream(recordsIn(event, format).getBytes(UTF_8));
    return packer.tryOut(
        readerOf(stream, format, event),
        new RecordBuffer(RecordArrayStream.of(bytes, format.recordKeys()), buffer));
  }

  /** Throws a refusal instead, if the reply would confirm an event that a mapping could read. */
  private BadRecordException unrecognized(String event) {
    if (!body.repliesByEvent()
        && !defaultFormat.equals(SenderFact.SKIP)
        && !FormatDetector.isBroken(event)) {
      throw defaultFormat.isEmpty()
          ? packer.missing(SenderFact.DEFAULT_FORMAT)
          : SenderFact.DEFAULT_FORMAT.missing(
              sender,
              "The stated one, %s, does not exist."
                  .formatted(Ascii.truncate(defaultFormat, 64, "")));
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
