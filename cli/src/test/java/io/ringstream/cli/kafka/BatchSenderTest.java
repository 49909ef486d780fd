package io.ringstream.cli.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ringstream.api.Receipt;
import io.ringstream.cli.Main;
import io.ringstream.cli.kafka.MessageValidator.Sorted;
import io.ringstream.cli.terminal.Terminal;
import io.ringstream.ingest.format.BodyFormat;
import io.ringstream.ingest.format.ParseOptions;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.MockProducer;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.junit.jupiter.api.Test;

class BatchSenderTest {
  @Test
  void aBatchIsNotDeliveredIfTheClusterCouldNotReadAllOfIt() {
    var problems = List.of(new Receipt.Problem(2, "time is missing"));
    var reading = new ParseOptions(BodyFormat.LINKS, false, "", null, List.of(), Set.of(), 0);
    var sender =
        new BatchSender(
            (_, _) -> new Receipt(1, 1, Map.of("unreadable", 1L), problems),
            new MessageValidator(reading),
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

  private static List<String> deadLettersIfUnreadable(long records) {
    var kafka =
        new MockProducer<>(true, null, new ByteArraySerializer(), new ByteArraySerializer());
    var receipt =
        new Receipt(1, 1, Map.of("unreadable", records), List.of(new Receipt.Problem(3, "no z")));
    var validator =
        new MessageValidator(
            new ParseOptions(BodyFormat.LINKS, false, "", null, List.of(), Set.of(), 0));
    var sender =
        new BatchSender(
            (_, _) -> receipt,
            validator,
            new DeadLetters(kafka, "dead"),
            new Totals(new Terminal(Main.commands())));
    List<Message> sent =
        Stream.of("a\n", "b", "c")
            .map(it -> new Message(new ConsumerRecord<>("t", 0, 0, null, it.getBytes(UTF_8))))
            .toList();
    var intent = new BatchIntent("p", 1, 0, 3, BatchIntent.ANY_EPOCH, "token", 0);

    assertThatThrownBy(sender.deliver(intent, new Sorted(3, sent, new byte[1], List.of()))::get)
        .hasMessageContaining("no z");
    return kafka.history().stream().map(it -> new String(it.value(), UTF_8)).toList();
  }
}
