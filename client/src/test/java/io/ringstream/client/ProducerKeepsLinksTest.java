package io.ringstream.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ringstream.api.Link;
import io.ringstream.api.Refusal;
import io.ringstream.client.FakeNode.Reply;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class ProducerKeepsLinksTest {
  private static final Reply SAVED = Reply.ok("{'watermark':5,'links':1}");
  private static final Link LINK = new Link("a", "b", Instant.EPOCH, "s", List.of());

  @Test
  void backpressureDoesNotUseUpTheTimeout() throws Exception {
    var tries = new AtomicInteger();
    var limited = Reply.problem(429, "{'code':'rate_limited'}");
    try (var node = new FakeNode(_ -> tries.incrementAndGet() < 5 ? limited : SAVED);
        var cluster = Ringstream.at(List.of(node.url())).timeout(Duration.ofMillis(1)).connect();
        var producer = cluster.producer()) {
      producer.send(LINK);
      assertThat(producer.flush()).isEqualTo(5);
    }
  }

  /** Each batch needs 100 ms of a path that all share, so 32 at once need three times the limit. */
  @Test
  void batchesThatShareANarrowPathAllGetThrough() throws Exception {
    var sharing = new AtomicInteger();
    FakeNode.Script narrow =
        _ -> {
          sharing.incrementAndGet();
          for (double done = 0; done < 10; done += 1.0 / sharing.get()) {
            Thread.sleep(10);
          }
          sharing.decrementAndGet();
          return SAVED;
        };
    try (var node = new FakeNode(narrow);
        var cluster =
            Ringstream.at(List.of(node.url()))
                .timeout(Duration.ofSeconds(100))
                .replyLimit(Duration.ofSeconds(1))
                .connect()) {
      Producer producer = cluster.producer();
      var receipts =
          Stream.generate(() -> producer.send(new byte[512 << 10], BodyOptions.LINKS))
              .limit(32)
              .toList();
      producer.flush();
      assertThat(receipts).allMatch(receipt -> receipt.join().links() == 1);
    }
  }

  @Test
  void batchThatNeedsLongerThanAReplyGetsLonger() throws Exception {
    FakeNode.Script slow =
        _ -> {
          Thread.sleep(500);
          return SAVED;
        };
    try (var node = new FakeNode(slow);
        var cluster =
            Ringstream.at(List.of(node.url()))
                .timeout(Duration.ofSeconds(100))
                .replyLimit(Duration.ofMillis(200))
                .connect()) {
      assertThat(cluster.save("p", 0, new byte[512 << 10], BodyOptions.LINKS).links()).isOne();
    }
  }

  @Test
  void closedProducerAndClosedClientAcceptNothing() throws Exception {
    try (var node = new FakeNode(_ -> SAVED)) {
      var cluster = Ringstream.connect(List.of(node.url()));
      Producer closed = cluster.producer();
      closed.close();
      assertThatIllegalStateException().isThrownBy(() -> closed.send(LINK));

      Producer leftOpen = cluster.producer();
      leftOpen.send(LINK);
      Thread.currentThread().interrupt();
      cluster.close();
      assertThat(Thread.interrupted()).isTrue();
      assertThat(node.heard).hasSize(1);
      assertThatIllegalStateException().isThrownBy(() -> cluster.producer().send(LINK));
    }
  }

  @Test
  void linksUnderWayAreListedWhenTheWaitForThemIsInterrupted() throws Exception {
    var never = new CountDownLatch(1);
    FakeNode.Script silent =
        _ -> {
          never.await();
          return SAVED;
        };
    try (var node = new FakeNode(silent)) {
      var cluster = Ringstream.connect(List.of(node.url()));
      Producer producer = cluster.producer();
      producer.send(LINK);
      Thread.currentThread().interrupt();

      assertThatThrownBy(producer::flush).isInstanceOf(CancellationException.class);

      assertThat(Thread.interrupted()).isTrue();
      assertThat(producer.unsaved())
          .singleElement()
          .matches(it -> it.isInDoubt() && it.links().equals(List.of(LINK)));
      never.countDown();
      cluster.close();
      assertThat(producer.unsaved()).isEmpty();
    }
  }

  @Test
  void idleProducerAcceptsNothingWhileTheClientCloses() throws Exception {
    var mayAnswer = new CountDownLatch(1);
    FakeNode.Script held =
        _ -> {
          mayAnswer.await();
          return SAVED;
        };
    try (var node = new FakeNode(held)) {
      var cluster = Ringstream.connect(List.of(node.url()));
      Producer idle = cluster.producer();
      cluster.producer().send(LINK);
      Thread closing = Thread.ofPlatform().start(cluster::close);
      while (closing.getState() != Thread.State.WAITING) {
        Thread.sleep(1);
      }
      try {
        assertThatIllegalStateException().isThrownBy(() -> idle.send(LINK));
      } finally {
        mayAnswer.countDown();
        closing.join();
      }
    }
  }

  @Test
  void closingTheClientWaitsForAProducerThatIsClosing() throws Exception {
    FakeNode.Script slow =
        _ -> {
          Thread.sleep(500);
          return SAVED;
        };
    try (var node = new FakeNode(slow)) {
      var cluster = Ringstream.connect(List.of(node.url()));
      Producer producer = cluster.producer();
      var receipt = producer.send(new byte[1], BodyOptions.LINKS);
      Thread closing = Thread.ofPlatform().start(producer::close);
      while (closing.isAlive() && closing.getState() != Thread.State.WAITING) {
        Thread.sleep(1);
      }

      cluster.close();

      assertThat(receipt.join().links()).isEqualTo(1);
    }
  }

  @Test
  void codeChainedToAReceiptMaySendAndClose() throws Exception {
    var chained = new CountDownLatch(1);
    FakeNode.Script late =
        _ -> {
          chained.await();
          return SAVED;
        };
    try (var node = new FakeNode(late);
        var cluster = Ringstream.connect(List.of(node.url()))) {
      Producer producer = cluster.producer();
      byte[] overHalfTheWindow = new byte[9 << 20];
      var all =
          producer
              .send(overHalfTheWindow, BodyOptions.LINKS)
              .thenCompose(_ -> producer.send(overHalfTheWindow, BodyOptions.LINKS))
              .thenRun(producer::close);
      chained.countDown();
      all.get();
    }
  }

  @Test
  void invalidLinkIsRefusedAloneAndTheProducerGoesOn() throws Exception {
    try (var node = new FakeNode(_ -> SAVED);
        var cluster = Ringstream.connect(List.of(node.url()));
        var producer = cluster.producer()) {
      for (String name : List.of("", "a\tb", "a\ud83d", "é".repeat(257))) {
        var bad = new Link("a", name, Instant.EPOCH, "s", List.of());
        assertThatThrownBy(() -> producer.send(bad)).isInstanceOf(Refusal.class);
      }
      producer.send(new Link("a", "é".repeat(256), Instant.EPOCH, "s", List.of()));
      producer.flush();
      assertThat(node.heard.getFirst().body()).hasLineCount(1);
    }
  }

  @Test
  void closingTheClientWaitsForEveryProducerThoughOthersHaveFailed() throws Exception {
    FakeNode.Script slowForBodies =
        batch -> {
          Thread.sleep(batch.body().equals("body") ? 500 : 0);
          return batch.body().equals("body") ? SAVED : Reply.problem(403, "{}");
        };
    try (var node = new FakeNode(slowForBodies)) {
      var cluster = Ringstream.connect(List.of(node.url()));
      Stream.generate(cluster::producer).limit(7).forEach(producer -> producer.send(LINK));
      var receipt = cluster.producer().send(new byte[] {'b', 'o', 'd', 'y'}, BodyOptions.LINKS);

      assertThatThrownBy(cluster::close).isInstanceOf(Refusal.class);

      assertThat(receipt).isCompleted();
    }
  }

  @Test
  void refusalLeavesATryBlockAsItself() throws Exception {
    try (var node = new FakeNode(_ -> Reply.problem(403, "{}"));
        var cluster = Ringstream.connect(List.of(node.url()))) {
      Producer producer = cluster.producer();
      assertThatThrownBy(
              () -> {
                try (producer) {
                  producer.send(LINK);
                  producer.flush();
                }
              })
          .isInstanceOf(Refusal.class);
      assertThat(producer.unsaved()).flatMap(Producer.Unsaved::links).containsExactly(LINK);
    }
  }
}
