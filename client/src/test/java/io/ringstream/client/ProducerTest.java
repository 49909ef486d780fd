package io.ringstream.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ringstream.api.Link;
import io.ringstream.api.Refusal;
import io.ringstream.client.FakeNode.Heard;
import io.ringstream.client.FakeNode.Reply;
import java.net.URI;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(30)
class ProducerTest {
  private static final Reply SAVED = Reply.ok("{'watermark':5,'links':1}");

  @Test
  void everyLinkCountsOnceThoughEachFirstTryEndsInDoubt() throws Exception {
    var saved = new ConcurrentHashMap<Long, String>();
    FakeNode.Script doubtful =
        batch -> {
          String earlier = saved.putIfAbsent(batch.sequence(), batch.body());
          if (earlier == null) {
            return Reply.problem(503, "{}");
          }
          return earlier.equals(batch.body()) ? SAVED : Reply.problem(409, "{}");
        };
    try (var one = new FakeNode(doubtful);
        var other = new FakeNode(doubtful);
        var cluster = Ringstream.connect(List.of(one.url(), other.url()))) {
      Producer producer = cluster.producer();
      IntStream.range(0, 20_000).parallel().forEach(n -> producer.send(link(n)));
      assertThat(producer.flush()).isEqualTo(5);
      assertThat(saved.values().stream().flatMap(String::lines))
          .hasSize(20_000)
          .doesNotHaveDuplicates();
      assertThat(one.heard.size() + other.heard.size()).isEqualTo(2 * saved.size());
      assertThat(one.heard.getFirst().headers().getFirst("Ringstream-Producer"))
          .isEqualTo(producer.name());
    }
  }

  @Test
  void loneLinkLeavesWithoutAFlush() throws Exception {
    var arrived = new CountDownLatch(1);
    try (var node =
            new FakeNode(
                _ -> {
                  arrived.countDown();
                  return SAVED;
                });
        var cluster = Ringstream.connect(List.of(node.url()));
        var producer = cluster.producer()) {
      producer.send(link(1));
      arrived.await();
      assertThat(node.heard).extracting(Heard::sequence).containsExactly(0L);
    }
  }

  @Test
  void refusedLinksAreNotLostUnnoticed() throws Exception {
    try (var node = new FakeNode(_ -> Reply.problem(422, "{'detail':'Too long.'}"));
        var cluster = Ringstream.connect(List.of(node.url()))) {
      Producer producer = cluster.producer();
      producer.send(link(1));
      assertThatThrownBy(producer::flush).hasMessage("Too long.");
      assertThatThrownBy(() -> producer.send(link(2))).hasMessage("Too long.");
    }
  }

  @Test
  void refusedBatchIsInDoubtOnlyIfATryOfItsOwnWas() throws Exception {
    var statuses = new ConcurrentLinkedQueue<>(List.of(503, 401, 401, 429, 401, 503, 422));
    try (var node = new FakeNode(_ -> Reply.problem(statuses.remove(), "{}"));
        var cluster = Ringstream.connect(List.of(node.url()))) {
      Producer producer = cluster.producer();
      assertThat(refusalOfABatch(producer).isInDoubt()).as("503, then 401").isTrue();
      assertThat(refusalOfABatch(producer).isInDoubt()).as("401 at once").isFalse();
      assertThat(refusalOfABatch(producer).isInDoubt()).as("429, then 401").isFalse();
      assertThat(refusalOfABatch(producer).isInDoubt()).as("503, then 422").isTrue();
      assertThat(statuses).isEmpty();
    }
  }

  @Test
  void nodeThatAcceptsNoConnectionLeavesNoDoubt() throws Exception {
    try (var node = new FakeNode(_ -> Reply.problem(422, "{}"))) {
      for (int turn = 0; turn < 8; turn++) {
        try (var cluster =
            Ringstream.connect(List.of(URI.create("http://127.0.0.1:1"), node.url()))) {
          assertThat(refusalOfABatch(cluster.producer()).isInDoubt()).isFalse();
        }
      }
    }
  }

  @Test
  void bodyGoesAsItIsWithItsOptions() throws Exception {
    var options = new BodyOptions("zeek", "s 1", List.of("a", "b"), List.of(), true);
    try (var node = new FakeNode(_ -> SAVED);
        var cluster = Ringstream.connect(List.of(node.url()))) {
      assertThat(cluster.producer().send("row".getBytes(UTF_8), options).get().links()).isOne();
      assertThat(node.lines())
          .containsExactly("POST /v1/links?format=zeek&tag=a&tag=b&sensor=s%201&on_error=skip");
      assertThat(node.heard.getFirst().body()).isEqualTo("row");
    }
  }

  @Test
  void oldestBatchHoldsUpThe64thAfterIt() throws Exception {
    var window = new SequenceWindow();
    long oldest = window.enter(1);
    for (int batch = 1; batch < SequenceWindow.SEQUENCES; batch++) {
      window.leave(window.enter(1), 1);
    }
    assertBlockedUntil(window, () -> window.leave(oldest, 1));
  }

  @Test
  void bytesUnderWayAreBounded() throws Exception {
    var window = new SequenceWindow();
    int largest = (int) SequenceWindow.MAX_BYTES;
    long sequence = window.enter(largest);
    assertBlockedUntil(window, () -> window.leave(sequence, largest));
  }

  private static Refusal refusalOfABatch(Producer producer) {
    return (Refusal) producer.send(new byte[1], BodyOptions.LINKS).handle((_, why) -> why).join();
  }

  private static void assertBlockedUntil(SequenceWindow window, Runnable release) throws Exception {
    Thread sender =
        Thread.ofPlatform()
            .start(
                () -> {
                  try {
                    window.enter(1);
                  } catch (InterruptedException interrupt) {
                    Thread.currentThread().interrupt();
                  }
                });
    while (sender.isAlive() && sender.getState() != Thread.State.WAITING) {
      Thread.yield();
    }
    assertThat(sender.isAlive()).isTrue();
    release.run();
    sender.join();
  }

  private static Link link(int number) {
    return new Link("host:" + number, "domain:example.com", Instant.EPOCH, "s", List.of());
  }
}
