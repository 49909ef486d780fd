package io.ringstream.harness;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.harness.cluster.ClusterSpec;
import io.ringstream.harness.cluster.LocalCluster;
import io.ringstream.harness.http.Client;
import io.ringstream.harness.http.Client.Receipt;
import io.ringstream.harness.http.Endpoint;
import io.ringstream.harness.http.Reply;
import io.ringstream.harness.http.Request;
import io.ringstream.harness.workload.Dice;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

@Tag("long")
class LargestBatchIT {
  @RegisterExtension static final Clusters clusters = new Clusters();

  private static final int LINE_BYTES = 128;
  private static final int LINKS = (64 << 20) / LINE_BYTES;

  /** The random halves of a batch's names take 4 MiB on each disk, however they are packed. */
  private static final long PART_OF_A_BATCH_BYTES = 3 << 20;

  @Test
  void isSavedWholeOrNotAtAllWhoeverIsKilledWhileItIsWritten() {
    LocalCluster cluster = clusters.start(ClusterSpec.ofNodes(3));
    Client client = cluster.client();
    List<Runnable> kills =
        List.of(
            cluster::killAll, () -> cluster.kill(0), () -> cluster.kill(1), () -> cluster.kill(2));
    var outcomes = new ArrayList<Reply>();

    for (int round = 0; round < kills.size(); round++) {
      Request batch = largestBatch(round);
      Reply outcome = sendAndStrike(cluster, batch, kills.get(round));
      outcomes.add(outcome);
      cluster.killAll();
      cluster.startAll();

      long whole = (round + 1L) * LINKS;
      assertThat(client.summary().links()).isIn(whole, outcome.isSuccess() ? whole : whole - LINKS);
      assertThat(client.send(batch).as(Receipt.class).links()).isEqualTo(LINKS);
      assertThat(client.summary().links()).isEqualTo(whole);
      assertThat(client.group(hub(round)).size()).isEqualTo(LINKS + 1);
      client.awaitHealthy();
    }

    assertThat(outcomes).as("batches that a kill cut off").anyMatch(Reply::invitesRetry);
  }

  @Test
  void theFullestPagesOfTheLargestLinksComeFromEveryNode() {
    Client client = clusters.start(ClusterSpec.ofNodes(4)).client();
    int links = 10_000;
    String[] tags =
        IntStream.range(0, 16).mapToObj(tag -> "%0128d".formatted(tag)).toArray(String[]::new);
    String lines =
        Handmade.lines(
            links,
            i -> Handmade.line("hub", "%0512d".formatted(i), Instant.EPOCH, "s".repeat(128), tags));
    client
        .send(
            Request.links(Handmade.gzip(lines.getBytes(UTF_8)))
                .header("Content-Encoding", "gzip")
                .from("bulk", 0))
        .as(Receipt.class);

    for (Endpoint node : client.nodes()) {
      var alone = new Client(List.of(node));
      Reply members =
          alone.send(Request.get("/v1/members").with("entity", "hub").with("limit", "10000"));
      assertThat(members.json().path("members")).hasSize(links);
      Reply tree = alone.send(Request.get("/v1/tree").with("entity", "hub").with("limit", "2000"));
      assertThat(tree.json().path("links").path(0).path("tags")).hasSize(tags.length);
    }
  }

  private static Reply sendAndStrike(LocalCluster cluster, Request batch, Runnable kill) {
    long enoughBytes = cluster.diskBytes("") + PART_OF_A_BATCH_BYTES;
    CompletableFuture<Reply> reply =
        CompletableFuture.supplyAsync(() -> cluster.endpoint(0).send(batch));
    while (!reply.isDone() && cluster.diskBytes("") < enoughBytes) {
      Thread.onSpinWait();
    }
    kill.run();
    return reply.join();
  }

  private static Request largestBatch(int round) {
    String lines =
        Handmade.lines(
            LINKS,
            i ->
                Handmade.line(hub(round), HexFormat.of().toHexDigits(Dice.mix(round * LINKS + i))));
    assertThat(lines.length()).isEqualTo(64 << 20);
    return Request.links(Handmade.gzip(lines.getBytes(UTF_8)))
        .header("Content-Encoding", "gzip")
        .from("bulk", round);
  }

  private static String hub(int round) {
    return round + "h".repeat(LINE_BYTES - 17 - Handmade.line("", "").length());
  }
}
