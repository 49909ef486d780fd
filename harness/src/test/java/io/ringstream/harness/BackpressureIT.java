package io.ringstream.harness;

import static io.ringstream.harness.Handmade.line;
import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.harness.cluster.ClusterSpec;
import io.ringstream.harness.history.History;
import io.ringstream.harness.http.Await;
import io.ringstream.harness.http.Client;
import io.ringstream.harness.http.Reply;
import io.ringstream.harness.http.Request;
import io.ringstream.harness.recorder.Pace;
import io.ringstream.harness.recorder.Recorder;
import io.ringstream.harness.workload.Traffic;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** {@link Clusters} holds every node to its memory cap, which matters most here. */
@Tag("long")
class BackpressureIT {
  @RegisterExtension static final Clusters clusters = new Clusters();

  private static final int WINDOW = 64;
  private static final int FLOOD_WINDOWS = 3;
  private static final int FLOOD_BATCH_LINKS = 100_000;

  @Test
  void aFloodOfNewEntitiesIsThrottledAndNoLinkIsDropped() {
    Client client = clusters.start(ClusterSpec.ofNodes(3)).client();

    try (var recorder = new Recorder(client, Traffic.SCAN.of(41, 10_000_000))) {
      recorder.hireAnalysts(8);
      recorder.sendUpTo(1, Pace.flood());

      History history = Promises.assertKept(recorder);
      assertThat(history.exchanges().map(exchange -> exchange.reply().status()).distinct())
          .contains(429);
    }
  }

  @Test
  void aQuietProducerGetsThroughBesideOneThatFloods() {
    Client client = clusters.start(ClusterSpec.ofNodes(3)).client();
    var floodThrottled = new AtomicInteger();
    var quietThrottled = new AtomicInteger();
    CompletableFuture<Void> flood = CompletableFuture.runAsync(() -> flood(client, floodThrottled));
    Await.until("the flood to be throttled", floodThrottled::get, count -> count > 0);

    int quietBatches = 0;
    for (; !flood.isDone(); quietBatches++) {
      save(
          client, Request.links(line("quiet", "host")).from("quiet", quietBatches), quietThrottled);
    }
    flood.join();

    assertThat(quietBatches).as("quiet batches saved during the flood").isGreaterThan(3);
    assertThat(quietThrottled.get())
        .as("429s to the quiet one")
        .isLessThanOrEqualTo(quietBatches / 10);
    assertThat(client.summary().links())
        .isEqualTo((long) FLOOD_WINDOWS * WINDOW * FLOOD_BATCH_LINKS + quietBatches);
  }

  /** Keeps more bytes under way than the heaps of all three nodes could hold. */
  private static void flood(Client client, AtomicInteger throttled) {
    String padding = "x".repeat(120);
    Request batch =
        Request.links(Handmade.lines(FLOOD_BATCH_LINKS, i -> line(padding, "host:" + i)));
    IntStream.range(0, FLOOD_WINDOWS * WINDOW)
        .boxed()
        .gather(
            Gatherers.mapConcurrent(WINDOW, n -> save(client, batch.from("flood", n), throttled)))
        .forEach(
            reply -> assertThat(reply.json().path("links").asInt()).isEqualTo(FLOOD_BATCH_LINKS));
  }

  private static Reply save(Client client, Request batch, AtomicInteger throttled) {
    return Await.until(
        "an acknowledgement",
        Await.LIMIT.multipliedBy(3),
        () -> {
          Reply reply = client.sendOnce(batch);
          if (reply.status() == 429) {
            assertThat(reply.headers()).containsKey("retry-after");
            throttled.incrementAndGet();
          }
          return reply;
        },
        reply -> !reply.invitesRetry());
  }
}
