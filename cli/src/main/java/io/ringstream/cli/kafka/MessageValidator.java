package io.ringstream.cli.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import com.google.common.collect.Iterables;
import com.google.common.primitives.Bytes;
import io.ringstream.api.Receipt.Problem;
import io.ringstream.api.Refusal;
import io.ringstream.api.SenderFact;
import io.ringstream.api.Token;
import io.ringstream.cli.terminal.Failure;
import io.ringstream.ingest.format.AccessTokenLimitCheck;
import io.ringstream.ingest.format.BodyFormat;
import io.ringstream.ingest.format.BodyParser;
import io.ringstream.ingest.format.Declarations;
import io.ringstream.ingest.format.ParseOptions;
import io.ringstream.ingest.format.ParsedBody;
import io.ringstream.ingest.format.mapping.Mapping;
import io.ringstream.ingest.format.table.Columns;
import io.ringstream.ingest.format.table.CsvQuotes;
import io.ringstream.ingest.format.table.CsvTable;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.InputStream;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;

/**
 * Tells readable messages from dead letters, with the reader that the nodes have. A node's reply
 * would not do: it names only five bad lines, and has by then saved the rest of their messages.
 */
final class MessageValidator {
  private static final int MAX_BODY_BYTES = 16 << 20;

  /** One message's header must not describe the rows of the next, which may be of another log. */
  private static final byte[] FORGET_ZEEK_HEADER = "#separator \\x09\n".getBytes(UTF_8);

  private final BodyParser reader = new BodyParser();
  private final ParseOptions reading;
  private final InstantSource clock;
  private final CsvTable table;

  /** Finds the fault of a body that lacks a fact, which only the cluster may know. */
  private final Function<byte[], Optional<String>> withTokensFacts;

  record DeadLetter(Message message, String reason) {}

  /** What the first {@code count} of some messages come to. */
  record Sorted(int count, List<Message> readable, byte[] body, List<DeadLetter> deadLetters) {}

  MessageValidator(ParseOptions reading) {
    this(reading, InstantSource.system());
  }

  MessageValidator(ParseOptions reading, InstantSource clock) {
    this(withSomeZone(reading), clock, _ -> Optional.empty());
  }

  private MessageValidator(
      ParseOptions reading,
      InstantSource clock,
      Function<byte[], Optional<String>> withTokensFacts) {
    this.withTokensFacts = withTokensFacts;
    Columns columns = reading.format().isLog() ? Columns.UNSTATED : reading.declared().columns();
    if (reading.format() == BodyFormat.CSV && columns.listed().isEmpty()) {
      throw new Failure(
          "Messages in CSV have no header, so list their columns in order, as in --columns src,dst,time.");
    }
    this.reading = reading;
    this.clock = clock;
    this.table = new CsvTable(columns);
    // Options that no body could satisfy must stop the command, and not make every message dead.
    reader.read(InputStream.nullInputStream(), null, reading, _ -> {});
  }

  /** A link's local time is bad only if the token states no zone either, so the cluster decides. */
  private static ParseOptions withSomeZone(ParseOptions reading) {
    if (reading.format() != BodyFormat.LINKS) {
      return reading;
    }
    var stated = new HashMap<>(reading.declared().parameters());
    stated.putIfAbsent(Declarations.TIME_ZONE, "UTC");
    return reading.with(new Declarations(stated));
  }

  /** One that asks this about the bodies that it cannot read without the token's facts. */
  MessageValidator asking(Function<byte[], Optional<String>> cluster) {
    return new MessageValidator(reading, clock, cluster);
  }

  Sorted sortAll(List<Message> messages) {
    var readable = new ArrayList<Message>();
    var deadLetters = new ArrayList<DeadLetter>();
    bisect(messages, readable, deadLetters);
    return new Sorted(messages.size(), readable, join(readable), deadLetters);
  }

  /**
   * At least one. Some are readable alone but not side by side, as Zeek's JSON and its TSV, or give
   * more links together than every token may send in one batch.
   */
  Sorted sortSome(List<Message> offered) {
    List<Message> messages = upToFirstHeader(offered);
    boolean isAlone = messages.size() == 1;
    long maxLinks = isAlone ? Long.MAX_VALUE : AccessTokenLimitCheck.ALWAYS_ALLOWED_LINKS;
    if (fault(messages, maxLinks).isEmpty()) {
      return new Sorted(messages.size(), List.copyOf(messages), join(messages), List.of());
    }
    Sorted all = sortAll(messages);
    return isAlone || fault(all.body(), maxLinks).isEmpty()
        ? all
        : sortSome(messages.subList(0, messages.size() / 2));
  }

  /** Only Zeek has a line that ends a header. Any other ends with its batch. */
  private List<Message> upToFirstHeader(List<Message> messages) {
    if (reading.format().mapping().filter(it -> it.input() == Mapping.Input.WORDS).isEmpty()) {
      return messages;
    }
    int first = Iterables.indexOf(messages, this::hasHeader);
    return first < 0 ? messages : messages.subList(0, first + 1);
  }

  /**
   * One that also refuses what a message itself has beyond these limits. The command's own sensor
   * and tags pass, as no message is to blame for those.
   */
  MessageValidator within(Token.Limits limits) {
    String allowedSensor = Objects.requireNonNullElse(limits.sensorPrefix(), "");
    return new MessageValidator(
        new ParseOptions(
            reading.format(),
            false,
            allowedSensor,
            reading.sensor() == null ? null : allowedSensor,
            List.of(),
            reading.extras(),
            0,
            "in use",
            limits,
            reading.declared(),
            false,
            reading.naming()),
        clock);
  }

  /** The same messages, but the one that has this line of their batch is a dead letter. */
  Optional<Sorted> withoutLine(List<Message> sent, int line, String reason) {
    int last = 0;
    for (int at = firstWithLines(sent); at < sent.size(); at++) {
      last += linesOf(sent.get(at));
      // A compressed message has more lines than its bytes show, and is alone in its batch.
      if (line <= last || sent.size() == 1) {
        var rest = new ArrayList<>(sent);
        var dead = new DeadLetter(rest.remove(at), reason);
        return Optional.of(new Sorted(sent.size(), rest, join(rest), List.of(dead)));
      }
    }
    return Optional.empty();
  }

  /** The empty messages at the start of a batch have no line in its body. */
  private static int firstWithLines(List<Message> messages) {
    return (int) messages.stream().takeWhile(it -> it.value().length == 0).count();
  }

  private int linesOf(Message message) {
    return CharMatcher.is('\n').countIn(new String(message.value(), UTF_8))
        + (hasZeekHeader(message) ? 2 : 1);
  }

  private void bisect(List<Message> messages, List<Message> readable, List<DeadLetter> dead) {
    Optional<String> fault = fault(messages, Long.MAX_VALUE);
    if (fault.isEmpty()) {
      readable.addAll(messages);
    } else if (messages.size() == 1) {
      dead.add(new DeadLetter(messages.getFirst(), fault.get()));
    } else {
      int half = messages.size() / 2;
      bisect(messages.subList(0, half), readable, dead);
      bisect(messages.subList(half, messages.size()), readable, dead);
    }
  }

  private Optional<String> fault(List<Message> messages, long maxLinks) {
    if (reading.format() == BodyFormat.CSV && messages.stream().anyMatch(this::leavesQuoteOpen)) {
      // Amid a batch, its cell could take in the messages after it.
      return Optional.of("A message in CSV must close its quotes.");
    }
    if (!reading.format().isText()) {
      for (int at = 1; at < messages.size(); at++) {
        byte[] before = messages.get(at - 1).value();
        Optional<String> alone =
            mayContinue(before, messages.get(at).value())
                ? fault(before, Long.MAX_VALUE)
                : Optional.empty();
        if (alone.isPresent()) {
          return alone;
        }
      }
    }
    return fault(join(messages), maxLinks);
  }

  /**
   * Whether two broken messages could pass for whole JSON once they are joined. A brace that begins
   * a line begins a record, so the usual message cannot be the rest of another.
   */
  private static boolean mayContinue(byte[] before, byte[] next) {
    return (next.length == 0 || next[0] != '{') && Bytes.contains(before, (byte) '{');
  }

  private Optional<String> fault(byte[] body, long maxLinks) {
    if (body.length > MAX_BODY_BYTES) {
      return Optional.of("A message may have 16 MiB.");
    }
    try {
      // The year of a syslog date, and so whether February 29 exists, depends on today.
      ParseOptions now = reading.at(clock.millis());
      ParsedBody parsed = reader.read(new ByteArrayInputStream(body), null, now, _ -> {});
      if (parsed.links() > maxLinks) {
        return Optional.of("They give too many links.");
      }
      return firstOf(parsed.firstProblems());
    } catch (Refusal refusal) {
      return SenderFact.missingIn(refusal).isPresent()
          ? withTokensFacts.apply(body)
          : Optional.of(refusal.detail());
    }
  }

  static Optional<String> firstOf(List<Problem> problems) {
    return problems.stream()
        .findFirst()
        .map(bad -> "Line " + bad.line() + ": " + bad.detail() + ".");
  }

  private boolean leavesQuoteOpen(Message message) {
    if (!Bytes.contains(message.value(), (byte) '"')) {
      return false;
    }
    var quotes = new CsvQuotes(table);
    new String(message.value(), UTF_8).replace("\ufeff", "").lines().forEach(quotes::next);
    return quotes.isOpen();
  }

  private byte[] join(List<Message> messages) {
    var body = new ByteArrayOutputStream();
    boolean followsZeekHeader = false;
    for (Message message : messages) {
      if (body.size() > 0) {
        body.write('\n');
      }
      if (followsZeekHeader) {
        body.writeBytes(FORGET_ZEEK_HEADER);
      }
      body.writeBytes(message.value());
      followsZeekHeader = hasZeekHeader(message);
    }
    return body.toByteArray();
  }

  private boolean hasHeader(Message message) {
    return reading.format().hasHeaderIn(new String(message.value(), UTF_8));
  }

  private boolean hasZeekHeader(Message message) {
    return reading.format() == BodyFormat.ZEEK && hasHeader(message);
  }
}
