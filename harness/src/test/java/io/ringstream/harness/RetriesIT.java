package io.ringstream.harness;

import static io.ringstream.harness.Handmade.line;
import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.harness.cluster.ClusterSpec;
import io.ringstream.harness.cluster.LocalCluster;
import io.ringstream.harness.http.Client;
import io.ringstream.harness.http.Client.Receipt;
import io.ringstream.harness.http.Reply;
import io.ringstream.harness.http.Request;
import java.util.List;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class RetriesIT {
  @RegisterExtension static final Clusters clusters = new Clusters();

  private static LocalCluster cluster;
  private static Client client;
  private long linksBefore;

  @BeforeAll
  static void start() {
    cluster = clusters.start(ClusterSpec.ofNodes(3));
    client = cluster.client();
  }

  @BeforeEach
  void count() {
    linksBefore = client.summary().links();
  }

  @Test
  void aBatchSentToEveryNodeAtOnceCountsOnce() {
    List<Long> watermarks =
        IntStream.range(0, 12)
            .boxed()
            .gather(Gatherers.mapConcurrent(12, _ -> watermark(batch("racer", 0))))
            .toList();

    assertThat(watermarks).containsOnly(watermarks.getFirst());
    assertThat(linksAdded()).isEqualTo(1);
  }

  @Test
  void aWindowOfSequencesMayArriveBackwardsAndAgain() {
    List<Request> backwards = IntStream.range(0, 64).mapToObj(i -> batch("late", 63 - i)).toList();

    List<Long> first = backwards.stream().map(RetriesIT::watermark).toList();

    assertThat(backwards.stream().map(RetriesIT::watermark)).containsExactlyElementsOf(first);
    assertThat(linksAdded()).isEqualTo(64);
  }

  @Test
  void aKnownSequenceWithAnotherBodyIsAConflict() {
    watermark(batch("forgetful", 0));

    Reply reply = client.send(Request.links(line("other", "body")).from("forgetful", 0));

    assertThat(reply.status()).isEqualTo(409);
    assertThat(reply.code()).isEqualTo("sequence_reused");
    assertThat(client.group("other").size()).isZero();
    assertThat(linksAdded()).isEqualTo(1);
  }

  @Test
  void aSequenceFromLongAgoNeverCountsTwice() {
    long first = watermark(batch("busy", 0));
    for (int round = 0; round < 16; round++) {
      IntStream.rangeClosed(64 * round + 1, 64 * round + 64)
          .boxed()
          .gather(Gatherers.mapConcurrent(64, sequence -> watermark(batch("busy", sequence))))
          .forEach(watermark -> assertThat(watermark).isGreaterThan(first));
    }

    assertThat(client.send(batch("busy", 0)))
        .satisfiesAnyOf(
            reply -> assertThat(reply.code()).isEqualTo("sequence_too_old"),
            reply -> assertThat(reply.as(Receipt.class).watermark()).isEqualTo(first));
    assertThat(linksAdded()).isEqualTo(1 + 16 * 64);
  }

  @Test
  void aRetryIsStillKnownAfterEveryNodeWasKilled() {
    long first = watermark(batch("survivor", 0));

    cluster.killAll();
    cluster.startAll();
    client.awaitHealthy();

    assertThat(watermark(batch("survivor", 0))).isEqualTo(first);
    assertThat(linksAdded()).isEqualTo(1);
  }

  @Test
  void withoutAProducerABatchSentTwiceCountsTwice() {
    Request anonymous = Request.links(line("no", "headers"));

    assertThat(client.sendOnce(anonymous).status()).isEqualTo(200);
    assertThat(client.sendOnce(anonymous).status()).isEqualTo(200);
    assertThat(linksAdded()).isEqualTo(2);
  }

  private static Request batch(String producer, int sequence) {
    return Request.links(line(producer, "host:" + sequence)).from(producer, sequence);
  }

  private static long watermark(Request batch) {
    return client.send(batch).as(Receipt.class).watermark();
  }

  private long linksAdded() {
    return client.summary().links() - linksBefore;
  }
}
