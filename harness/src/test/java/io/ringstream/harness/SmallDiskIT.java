package io.ringstream.harness;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.ringstream.api.Job;
import io.ringstream.api.Status;
import io.ringstream.harness.cluster.ClusterSpec;
import io.ringstream.harness.cluster.LocalCluster;
import io.ringstream.harness.http.Await;
import io.ringstream.harness.http.Client;
import io.ringstream.harness.http.Request;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * Nodes on small file systems that really run out of room. Mounting those needs root. Without it
 * the tests are skipped, except in CI, where they fail.
 */
@Tag("long")
class SmallDiskIT {
  @RegisterExtension static final Clusters clusters = new Clusters();

  private static final int BATCH_LINKS = 1_000;

  private final SplittableRandom random = new SplittableRandom(1);
  private final List<Path> mounted = new ArrayList<>();
  private LocalCluster cluster;
  private Client client;

  @AfterEach
  void unmount() {
    try {
      assertThat(cluster.crashed()).as("nodes that crashed").isEmpty();
    } finally {
      cluster.killAll();
      mounted.forEach(disk -> Script.shell("umount --lazy '" + disk + "'"));
    }
  }

  @Test
  void aCutWithoutRoomFailsAndFitsOnceTheRoomThatItNamedIsFree() {
    start(1, "1g");
    for (int batch = 0; batch < 4; batch++) {
      savePairs(batch * 50_000, 50_000);
    }
    assertThat(client.summary().links()).isEqualTo(200_000);
    Await.until("a stage to retire", client::status, status -> Ring.retiredStages(status) > 0);
    int links = topUpUntilNoEraCanEnd(200_000);
    Await.until("its files to go, and the disk to rest", this::isAtRest, rests -> rests);
    Path foreign = fillBut(0, 4 << 20);

    client.jobCut("first", "src == 'a1'");
    Job failed = client.awaitCut("first", Client::hasEnded);

    assertThat(failed.state()).isEqualTo(Job.State.FAILED);
    assertThat(client.summary().links()).isEqualTo(links);
    Matcher needed = Pattern.compile("node 0 .* free at least (\\d+) MiB").matcher(failed.reason());
    assertThat(needed.find()).as(failed.reason()).isTrue();

    Script.shell("truncate --size -%sM '%s'".formatted(needed.group(1), foreign)).requireSuccess();

    assertThat(cutAndPurge("second", "src == 'a1'").dropped()).isEqualTo(1);
  }

  @Test
  void aNodeStartsWithoutAFreeByteAndTakesLinksOnceThereIsRoom() {
    start(1, "200m");
    long links = sendUntil(0.3, "old");
    cluster.kill(0);
    Path foreign = fillBut(0, 0);

    cluster.restart(0);

    assertThat(client.summary().links()).isEqualTo(links);
    assertThat(cluster.data(0).resolve("disk-ballast")).doesNotExist();
    assertThat(client.sendOnce(Request.links(bulkyBatch("new"))).code()).isEqualTo("disk_full");

    Script.shell("rm '" + foreign + "'").requireSuccess();
    client.save(bulkyBatch("new"));

    assertThat(client.summary().links()).isEqualTo(links + BATCH_LINKS);
    assertThat(cluster.data(0).resolve("disk-ballast")).isNotEmptyFile();
  }

  @Test
  void aNodeThatMissedACutAndMoreLinksThanFitCatchesUp() {
    start(3, "150m");
    long links = sendUntil(0.7, "old");
    cluster.kill(2);
    links += sendUntil(0.85, "old");
    // Half of every segment stays, so the purge needs room too.
    client.jobCut("old", "src.matches('[0-4]$')");
    assertThat(client.awaitCut("old", Client::hasEnded).state()).isEqualTo(Job.State.DONE);
    Await.until("the others to purge", this::fill, fill -> fill < 0.55);
    links = links / 2 + sendUntil(0.85, "new");

    cluster.restart(2);

    client.awaitCut("old", Job::purged);
    client.awaitHealthy();
    assertThat(client.summary().links()).isEqualTo(links);
  }

  @Test
  void aCutOnTheOtherNodesMakesRoomOnOneThatOnlyPurges() {
    start(3, "400m");
    sendUntil(0.4, "old");
    long links = sendUntil(0.45, "new");
    client.awaitHealthy();
    cluster.kill(0);
    fillBut(0, 0);
    cluster.restart(0);
    Await.until(
        "node 0 to report its disk",
        () -> client.status().warnings().toString(),
        warnings -> warnings.contains("The disk of node 0 is full"));

    cutAndPurge("old", "sensor == 'old'");

    Await.until("the ballast", () -> cluster.data(0).resolve("disk-ballast"), Files::exists);
    client.save(bulkyBatch("new"));
    client.awaitHealthy();
    assertThat(client.summary().links()).isEqualTo(links + BATCH_LINKS);
  }

  private void start(int nodes, String diskSize) {
    cluster = clusters.start(ClusterSpec.ofNodes(nodes));
    cluster.stopAll();
    for (int node = 0; node < nodes; node++) {
      Path data = cluster.data(node);
      Script.shell("mv '%1$s' '%1$s.old' && mkdir '%1$s'".formatted(data)).requireSuccess();
      var mount = Script.shell("mount -t tmpfs -o size=%s tmpfs '%s'".formatted(diskSize, data));
      if ("true".equals(System.getenv("CI"))) {
        mount.requireSuccess();
      }
      assumeTrue(mount.exitCode() == 0, mount.output());
      mounted.add(data);
      Script.shell("cp -a '%1$s.old/.' '%1$s'".formatted(data)).requireSuccess();
    }
    cluster.startAll();
    client = cluster.client();
  }

  private Job cutAndPurge(String id, String drop) {
    client.jobCut(id, drop);
    Job ended = client.awaitCut(id, Client::hasEnded);
    assertThat(ended.state()).as("%s", ended).isEqualTo(Job.State.DONE);
    return client.awaitCut(id, Job::purged);
  }

  private void savePairs(int first, int count) {
    client.save(
        IntStream.range(first, first + count)
            .mapToObj(i -> "{\"src\":\"a%d\",\"dst\":\"b%d\"}\n".formatted(i, i))
            .collect(joining()));
  }

  /**
   * An era writes its files when it ends, and the status does not say whether it is about to. But
   * none ends while it is less than an eighth full. Returns the new number of links.
   */
  private int topUpUntilNoEraCanEnd(int saved) {
    for (int links = saved; ; links += BATCH_LINKS) {
      long entities = 2L * links;
      Status.Directory names =
          Await.until(
                  "every link to be in the builder or a retired stage",
                  () -> Ring.serving(client.status()),
                  ring ->
                      ring.stages().size() == 1
                          && ring.directory().entitiesOnDisk() + ring.directory().entitiesInMemory()
                              == entities)
              .directory();
      if (names.entitiesInMemory() < names.entitiesOnDisk() / names.retiredStages() / 16) {
        return links;
      }
      savePairs(links, BATCH_LINKS);
    }
  }

  /** A retired stage's files are deleted, and its runs may be merged, in the background. */
  private boolean isAtRest() {
    double before = fill();
    Await.sleep(Duration.ofSeconds(3));
    return cluster.data(0).resolve("stages").toFile().list().length == 1 && fill() == before;
  }

  /** Another program's file takes all but that much of a node's disk. */
  private Path fillBut(int node, long leftBytes) {
    Path file = cluster.data(node).resolve("foreign");
    long bytes = cluster.data(node).toFile().getUsableSpace() - leftBytes;
    Script.shell("fallocate --length %d '%s'".formatted(bytes, file)).requireSuccess();
    return file;
  }

  /** Returns the number of links that it took to fill node 0's disk that far. */
  private long sendUntil(double fill, String sensor) {
    long links = 0;
    for (; fill() < fill; links += BATCH_LINKS) {
      client.save(bulkyBatch(sensor));
    }
    return links;
  }

  private double fill() {
    var disk = cluster.data(0).toFile();
    return 1 - (double) disk.getUsableSpace() / disk.getTotalSpace();
  }

  /** About a megabyte on disk, between few entities. */
  private String bulkyBatch(String sensor) {
    return IntStream.range(0, BATCH_LINKS)
        .mapToObj(
            i ->
                "{\"src\":\"a%d\",\"dst\":\"b\",\"sensor\":\"%s\",\"tags\":[%s]}\n"
                    .formatted(i, sensor, randomTags()))
        .collect(joining());
  }

  private String randomTags() {
    var tags = new ArrayList<String>();
    byte[] bytes = new byte[64];
    for (int tag = 0; tag < 16; tag++) {
      random.nextBytes(bytes);
      tags.add('"' + HexFormat.of().formatHex(bytes) + '"');
    }
    return String.join(",", tags);
  }
}
