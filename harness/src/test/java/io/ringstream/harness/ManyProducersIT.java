package io.ringstream.harness;

import static io.ringstream.harness.Handmade.line;
import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.api.Job;
import io.ringstream.harness.cluster.ClusterSpec;
import io.ringstream.harness.cluster.Folders;
import io.ringstream.harness.cluster.LocalCluster;
import io.ringstream.harness.http.Client;
import io.ringstream.harness.http.Request;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** More producers than the shards keep in memory, on real processes. */
@Tag("long")
class ManyProducersIT {
  @RegisterExtension static final Clusters clusters = new Clusters();

  /** A shard keeps about 62,000 of these names in memory, which are as costly as any can be. */
  private static final int PRODUCERS = 195_000;

  private static final String PADDING = "ж" + "x".repeat(120);

  /** The first producers are the first to go to disk. */
  private static final int RETRIED = 5_000;

  private final LocalCluster cluster = clusters.start(ClusterSpec.ofNodes(3));
  private final Client client = cluster.client();

  @Test
  void retriesCountOnceAfterAKillOfAllWithOneDiskDamagedAndAnotherEmptied() throws IOException {
    List<Long> first = send(PRODUCERS);
    // A purge takes a snapshot and drops the log, so no replay can make the files again.
    client.save(line("dropped", "b"));
    client.jobCut("one", "src == 'dropped'");
    client.awaitCut("one", Job::purged);
    cluster.killAll();
    assertThat(check(0)).contains("all are sound");

    Path file = producerFiles(0).getFirst();
    byte[] bytes = Files.readAllBytes(file);
    bytes[bytes.length / 2] ^= 1;
    Files.delete(file);
    assertThat(check(0)).contains(file.getParent() + " lacks a file");
    Files.write(file, bytes);
    assertThat(check(0)).contains(file + " is damaged");
    cluster.wipe(1);
    cluster.startAll();
    client.awaitHealthy();

    assertThat(send(RETRIED)).isEqualTo(first.subList(0, RETRIED));
    assertThat(client.summary().links()).isEqualTo(PRODUCERS);
    cluster.stopAll();
    assertThat(producerFiles(1)).hasSizeGreaterThanOrEqualTo(3);
    assertThat(List.of(check(0), check(1))).allMatch(output -> output.contains("all are sound"));
  }

  private List<Long> send(int producers) {
    return IntStream.range(0, producers)
        .mapToObj(number -> Request.links(line("a", "b")).from(PADDING + number, 0))
        .gather(
            Gatherers.mapConcurrent(
                1_000, batch -> client.send(batch).as(Client.Receipt.class).watermark()))
        .toList();
  }

  private List<Path> producerFiles(int node) {
    return Folders.files(cluster.data(node)).keySet().stream()
        .filter(file -> file.toString().endsWith(".producers"))
        .toList();
  }

  private String check(int node) {
    return Script.run("check", "--data", cluster.data(node)).output();
  }
}
