package io.ringstream.cli.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ringstream.api.Code;
import io.ringstream.api.Preview;
import io.ringstream.api.Receipt;
import io.ringstream.api.Refusal;
import io.ringstream.api.Token;
import io.ringstream.cli.Main;
import io.ringstream.cli.kafka.MessageValidator.Sorted;
import io.ringstream.cli.terminal.Terminal;
import io.ringstream.client.BodyOptions;
import io.ringstream.ingest.format.BodyFormat;
import io.ringstream.ingest.format.BodyParser;
import io.ringstream.ingest.format.Declarations;
import io.ringstream.ingest.format.ParseOptions;
import io.ringstream.ingest.format.ParsedBody;
import java.io.ByteArrayInputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.MockProducer;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.junit.jupiter.api.Test;

class BatchSenderTest {
  private static final List<Message> SENT =
      Stream.of(link("a") + "\n", link("b"), link("c")).map(BatchSenderTest::message).toList();

  private final MockProducer<byte[], byte[]> deadTopic =
      new MockProducer<>(true, null, new ByteArraySerializer(), new ByteArraySerializer());
  private final List<String> saved = new ArrayList<>();

  @Test
  void aMessageThatOnlyTheClusterRefusesIsADeadLetterAndTheRestIsSaved() throws Exception {
    deliverWithRefusalOfB(true);

    assertThat(saved).containsExactly(link("a") + "\n\n" + link("c"));
    assertThat(deadTopic.history())
        .map(it -> new String(it.value(), UTF_8))
        .containsExactly(link("b"));
  }

  @Test
  void aRefusalByAChangedMappingEndsTheCommand() {
    assertThatThrownBy(() -> deliverWithRefusalOfB(false)).hasMessageContaining("too long");

    assertThat(saved).isEmpty();
    assertThat(deadTopic.history()).isEmpty();
  }

  @Test
  void aMessageThatIsAloneIsToBlameWhateverItsLinesSeemToBe() {
    var validator =
        new MessageValidator(
            new ParseOptions(BodyFormat.LINKS, false, "", null, List.of(), Set.of(), 0));

    assertThat(validator.withoutLine(List.of(message("packed")), 500, "Too long."))
        .hasValueSatisfying(it -> assertThat(it.deadLetters()).hasSize(1));
  }

  @Test
  void badMessagesAreFoundEvenIfOnlyTheTokenStatesTheirZone() throws Exception {
    String good =
        "CEF:0|a|b|1|1|x|1|rt=Jan 01 2026 10:00:00 src=10.0.0.1 dst=10.0.0.2 dvchost=wall1";
    String forbidden = good.replace("wall1", "other");
    var validator =
        new MessageValidator(
            new ParseOptions(BodyFormat.CEF, false, "", null, List.of(), Set.of(), 0));
    BodyOptions options = BodyOptions.of("cef").withDefaultSensor("kafka:t");
    var sender =
        new BatchSender(
            (_, body) -> {
              assertThat(preview(body, options).problems()).isEmpty();
              saved.add(new String(body, UTF_8));
              return new Receipt(1, 2, Map.of(), List.of());
            },
            new DryRuns(BatchSenderTest::preview, options, _ -> {}),
            validator,
            () -> true,
            new DeadLetters(deadTopic, "dead"),
            new Totals(new Terminal(Main.commands())));
    List<Message> messages =
        Stream.of(good, forbidden, "noise", good).map(BatchSenderTest::message).toList();

    sender.deliver(intent(), validator.sortAll(messages)).get();

    assertThat(saved).containsExactly(good + "\n" + good);
    assertThat(deadTopic.history())
        .map(it -> new String(it.value(), UTF_8))
        .containsExactly(forbidden, "noise");
  }

  /** As a node reads it for a token that states a zone, and may name only the sensors wall…. */
  private static Preview preview(byte[] body, BodyOptions options) {
    var reading =
        new ParseOptions(
                BodyFormat.find(options.format()).orElseThrow(),
                false,
                requireNonNullElse(options.defaultSensor(), ""),
                null,
                List.of(),
                Set.of(),
                0,
                "walls",
                new Token.Limits("wall", null, null))
            .with(new Declarations(Map.of(Declarations.TIME_ZONE, "Europe/Oslo")));
    ParsedBody parsed =
        new BodyParser().read(new ByteArrayInputStream(body), null, reading, _ -> {});
    return new Preview(parsed.links(), Map.of(), parsed.firstProblems(), List.of(), List.of());
  }

  private static String link(String name) {
    return "{\"src\":\"" + name + "\",\"dst\":\"x\"}";
  }

  private static Message message(String text) {
    return new Message(new ConsumerRecord<>("t", 0, 0, null, text.getBytes(UTF_8)));
  }

  private static BatchIntent intent() {
    return new BatchIntent(
        "p", 1, 0, 3, BatchIntent.ANY_EPOCH, "token", System.currentTimeMillis());
  }

  private void deliverWithRefusalOfB(boolean hasSameMapping) throws Exception {
    var sender =
        new BatchSender(
            (_, body) -> {
              if (new String(body, UTF_8).contains("b")) {
                throw new Refusal(Code.INVALID_LINK, "Line 3: too long.", Map.of("line", 3));
              }
              saved.add(new String(body, UTF_8));
              return new Receipt(1, 2, Map.of(), List.of());
            },
            new DryRuns(BatchSenderTest::preview, BodyOptions.LINKS, _ -> {}),
            new MessageValidator(
                new ParseOptions(BodyFormat.LINKS, false, "", null, List.of(), Set.of(), 0)),
            () -> hasSameMapping,
            new DeadLetters(deadTopic, "dead"),
            new Totals(new Terminal(Main.commands())));
    sender
        .deliver(
            intent(),
            new Sorted(
                3,
                SENT,
                String.join("\n", link("a"), "", link("b"), link("c")).getBytes(UTF_8),
                List.of()))
        .get();
  }
}
