package io.ringstream.gateway;

import static io.ringstream.gateway.AdmissionTest.refusalOf;
import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.fair.Sender;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ParseQueueTest {
  private static final int BODY_BYTES = 120_000;
  private final ParseQueue<String> queue = new ParseQueue<>();

  @Test
  void sendersTakeTurns() {
    Stream.of("a1", "a2", "a3", "b1", "c1", "b2")
        .forEach(body -> queue.add(client(body.substring(0, 1)), BODY_BYTES, body));

    assertThat(Stream.generate(queue::next).limit(6))
        .containsExactly("a1", "b1", "c1", "a2", "b2", "a3");
  }

  @Test
  void itHoldsAboutASecondOfWorkAtTheParsersRecentSpeed() {
    eachBodyTakesMillis(1);
    assertThat(fill("flood")).isBetween(800, 1000);
  }

  @Test
  void aSlowerParserMeansAShorterQueue() {
    eachBodyTakesMillis(1);
    eachBodyTakesMillis(20);
    assertThat(fill("flood")).isBetween(40, 50);
  }

  @Test
  void aNewcomerGetsInBehindOneBodyOfAFlood() {
    fill("flood");
    queue.add(client("newcomer"), BODY_BYTES, "newcomer");

    assertThat(Stream.generate(queue::next).limit(2)).containsExactly("flood", "newcomer");
  }

  @Test
  void anEmptyQueueTakesAnyBodyHoweverSlowTheParser() {
    eachBodyTakesMillis(5000);
    for (int i = 0; i < 3; i++) {
      queue.add(client("s"), Limits.MAX_BODY_BYTES, "large");
      assertThat(queue.next()).isEqualTo("large");
    }
  }

  private void eachBodyTakesMillis(long millis) {
    for (int i = 0; i < 1000; i++) {
      queue.recordSpeed(BODY_BYTES, millis * 1_000_000);
    }
  }

  private int fill(String sender) {
    int bodies = 0;
    while (refusalOf(() -> queue.add(client(sender), BODY_BYTES, sender)) == null) {
      bodies++;
    }
    return bodies;
  }

  private static Sender client(String name) {
    return new Sender("sensors", name);
  }
}
