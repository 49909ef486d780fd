package io.ringstream.cli.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.cli.DamagedLog;
import io.ringstream.cli.DamagedLog.Line;
import io.ringstream.cli.kafka.MessageValidator.Sorted;
import io.ringstream.ingest.format.BodyFormat;
import io.ringstream.ingest.format.ParseOptions;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.junit.jupiter.api.Test;

class MessageValidatorTest {
  @Test
  void eachMessageIsSentWholeOrIsADeadLetter() {
    for (int seed = 0; seed < 500; seed++) {
      var log = new DamagedLog(seed);

      Sorted batch =
          new MessageValidator(log.reading())
              .sortSome(messages(log.lines().stream().map(Line::text)));

      log.receive(batch.body(), null);
      log.assertAccountsFor(log.lines().stream().filter(it -> !it.isDamaged()).toList());
      assertThat(batch.deadLetters())
          .map(it -> new String(it.message().value(), UTF_8))
          .isEqualTo(log.lines().stream().filter(Line::isDamaged).map(Line::text).toList());
    }
  }

  @Test
  void twoBrokenMessagesAreNotJoinedIntoALink() {
    Sorted batch = sort(BodyFormat.LINKS, "{\"src\":\"a\",", "", "\"dst\":\"b\"}");

    assertThat(batch.deadLetters()).hasSize(2);
  }

  @Test
  void emptyMessagesAtTheStartDoNotShiftTheBlame() {
    var validator =
        new MessageValidator(
            new ParseOptions(BodyFormat.EDGES, false, "", null, List.of(), Set.of(), 0));
    List<Message> sent = messages(Stream.of("", "", "a b", "", "c d", "e f"));
    int line =
        new String(validator.sortAll(sent).body(), UTF_8).lines().toList().indexOf("c d") + 1;

    Sorted rest = validator.withoutLine(sent, line, "refused").orElseThrow();

    assertThat(rest.deadLetters()).map(it -> it.message()).containsExactly(sent.get(4));
  }

  @Test
  void aFlowLogsHeaderDescribesOnlyItsOwnMessage() {
    String row = "2 1 eni-1 10.0.0.1 10.0.0.2 5000 22 6 9 9 1767225600 1767225660 ACCEPT OK";
    String header = "version a b dstaddr srcaddr c d e f g start end action log-status\n";

    assertThat(sort(BodyFormat.VPCFLOW, row, header + row, row).count()).isEqualTo(2);
  }

  private static Sorted sort(BodyFormat format, String... texts) {
    var reading = new ParseOptions(format, false, "", null, List.of(), Set.of(), 0);
    return new MessageValidator(reading).sortSome(messages(Stream.of(texts)));
  }

  private static List<Message> messages(Stream<String> texts) {
    return texts
        .map(it -> new Message(new ConsumerRecord<>("t", 0, 0, null, it.getBytes(UTF_8))))
        .toList();
  }

  @Test
  void aSyslogDateOfALeapDayIsReadOnThatDay() {
    var reading = new ParseOptions(BodyFormat.CEF, false, "", null, List.of(), Set.of(), 0);
    var today = InstantSource.fixed(Instant.parse("2028-02-29T12:00:00Z"));
    String line = "CEF:0|V|P|1|1|flow|1|rt=Feb 29 10:00:00 UTC src=10.0.0.1 dst=10.0.0.2";

    Sorted batch = new MessageValidator(reading, today).sortSome(messages(Stream.of(line)));

    assertThat(batch.deadLetters()).isEmpty();
  }
}
