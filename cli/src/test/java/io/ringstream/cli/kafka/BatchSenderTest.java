package io.ringstream.cli.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ringstream.api.Code;
import io.ringstream.api.Receipt;
import io.ringstream.api.Refusal;
import io.ringstream.cli.Main;
import io.ringstream.cli.kafka.MessageValidator.Sorted;
import io.ringstream.cli.terminal.Terminal;
import io.ringstream.ingest.format.BodyFormat;
import io.ringstream.ingest.format.ParseOptions;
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
      Stream.of("a\n", "b", "c")
          .map(it -> new Message(new ConsumerRecord<>("t", 0, 0, null, it.getBytes(UTF_8))))
          .toList();

  private final MockProducer<byte[], byte[]> deadTopic =
      new MockProducer<>(true, null, new ByteArraySerializer(), new ByteArraySerializer());
  private final List<String> saved = new ArrayList<>();

  @Test
  void aBatchIsNotDeliveredIfTheClusterCouldNotReadAllOfIt() {
    var problems = List.of(new Receipt.Problem(2, "time is missing"));
    var reading = new ParseOptions(BodyFormat.LINKS, false, "", null, List.of(), Set.of(), 0);
    var sender =
        new BatchSender(
            (_, _) -> new Receipt(1, 1, Map.of("unreadable", 1L), problems),
            new MessageValidator(reading),
            () -> true,
            new DeadLetters(new MockProducer<>(), "dead"),
            new Totals(new Terminal(Main.commands())));
    var intent = new BatchIntent("p", 1, 0, 2, BatchIntent.ANY_EPOCH, "token", 0);

    assertThatThrownBy(
            sender.deliver(intent, new Sorted(2, List.of(), new byte[1], List.of()))::get)
        .hasMessageContaining("time is missing");
  }

  @Test
  void whatOnlyTheClusterCouldNotReadIsADeadLetterAtOnce() {
    assertThat(deadLettersIfUnreadable(1)).containsExactly("b");
  }

  @Test
  void messagesThatTheReceiptSaysNothingAboutAreDeadLettersToo() {
    assertThat(deadLettersIfUnreadable(2)).containsExactly("b", "c");
  }

  @Test
  void aMessageThatOnlyTheClusterRefusesIsADeadLetterAndTheRestIsSaved() throws Exception {
    deliverWithRefusalOfB(true);

    assertThat(saved).containsExactly("a\n\nc");
    assertThat(deadTopic.history()).map(it -> new String(it.value(), UTF_8)).containsExactly("b");
  }

  @Test
  void aRefusalByAChangedMappingEndsTheCommand() {
    assertThatThrownBy(() -> deliverWithRefusalOfB(false)).hasMessageContaining("too long");

    assertThat(saved).isEmpty();
    assertThat(deadTopic.history()).isEmpty();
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
            new MessageValidator(
                new ParseOptions(BodyFormat.LINKS, false, "", null, List.of(), Set.of(), 0)),
            () -> hasSameMapping,
            new DeadLetters(deadTopic, "dead"),
            new Totals(new Terminal(Main.commands())));
    var intent =
        new BatchIntent("p", 1, 0, 3, BatchIntent.ANY_EPOCH, "token", System.currentTimeMillis());
    sender.deliver(intent, new Sorted(3, SENT, "a\n\nb\nc".getBytes(UTF_8), List.of())).get();
  }

  private List<String> deadLettersIfUnreadable(long records) {
    var receipt =
        new Receipt(1, 1, Map.of("unreadable", records), List.of(new Receipt.Problem(3, "no z")));
    var validator =
        new MessageValidator(
            new ParseOptions(BodyFormat.LINKS, false, "", null, List.of(), Set.of(), 0));
    var sender =
        new BatchSender(
            (_, _) -> receipt,
            validator,
            () -> true,
            new DeadLetters(deadTopic, "dead"),
            new Totals(new Terminal(Main.commands())));
    var intent = new BatchIntent("p", 1, 0, 3, BatchIntent.ANY_EPOCH, "token", 0);

    assertThatThrownBy(sender.deliver(intent, new Sorted(3, SENT, new byte[1], List.of()))::get)
        .hasMessageContaining("no z");
    return deadTopic.history().stream().map(it -> new String(it.value(), UTF_8)).toList();
  }
}
