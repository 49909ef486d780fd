package io.ringstream.cli.kafka;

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
import org.apache.kafka.clients.producer.MockProducer;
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
}
