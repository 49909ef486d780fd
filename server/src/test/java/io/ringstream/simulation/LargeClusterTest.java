package io.ringstream.simulation;

import static io.ringstream.simulation.World.MILLI;
import static io.ringstream.simulation.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.jimfs.Configuration;
import com.google.common.jimfs.Jimfs;
import io.ringstream.api.Link;
import io.ringstream.api.Status;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.ForestGeneration;
import io.ringstream.metadata.MetadataCache;
import io.ringstream.metadata.StageAssignment;
import io.ringstream.model.Batch;
import io.ringstream.model.ChunkBuilder;
import io.ringstream.model.PackedChunk;
import io.ringstream.platform.fair.ClientKey;
import io.ringstream.service.ClusterApi;
import io.ringstream.shard.protocol.ShardMessages.FeedWindow;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A cluster that is just large enough to reserve nodes. The times are simulated. */
class LargeClusterTest {
  private static final int NODES = ClusterMetadata.LARGE_FROM_WORKERS;
  private static final Shape SHAPE =
      new Shape(
          NODES, NODES, 3_000, 100, 10_000, Duration.ofSeconds(30), Duration.ofHours(1), 20, 0);

  private final FileSystem disks = Jimfs.newFileSystem(Configuration.unix());
  private final World world = new World(1_000_019, null);
  private final Fleet fleet = new Fleet(world, SHAPE, disks.getPath("/"));
  private int sent;

  @BeforeEach
  void start() {
    fleet.calm();
    world.runFor(25 * SECOND);
    assertThat(status().whole()).isTrue();
  }

  @AfterEach
  void close() throws IOException {
    disks.close();
  }

  @Test
  void theControllerTheHeadAndTheBuilderHaveNodesToThemselves() throws IOException {
    assertThatNodesAreReserved();
  }

  @Test
  void soTheyHaveAfterEachLossOfTheActiveController() throws IOException {
    for (int loss = 0; loss < 2; loss++) {
      fleet.hosts().get(status().controlLeader()).kill(true);
      world.runFor(60 * SECOND);

      assertThatNodesAreReserved();
    }
  }

  private void assertThatNodesAreReserved() throws IOException {
    var feeders = new HashSet<Integer>();
    fleet
        .network()
        .listen(
            (_, to, request) -> {
              if (request instanceof FeedWindow) {
                feeders.add(to);
              }
            });
    sendFor(2 * SECOND);
    Status status = status();
    ClusterMetadata metadata =
        MetadataCache.read(fleet.hosts().get(status.controlLeader()).disk().data().resolve("plan"));
    Set<Integer> reserved = Set.copyOf(metadata.placements().control().members());
    ForestGeneration serving = metadata.forests().serving();

    assertThat(reserved).hasSize(5).allMatch(node -> fleet.hosts().get(node).node().isSpared());
    assertThat(serving.head()).isIn(reserved).isNotEqualTo(status.controlLeader());
    assertThat(serving.ring().stages().stream().map(StageAssignment::host))
        .isSubsetOf(reserved)
        .doesNotContain(serving.head(), status.controlLeader());
    assertThat(serving.ring().homes().nodesByPartition()).doesNotContainAnyElementsOf(reserved);
    assertThat(feeders).isNotEmpty().doesNotContainAnyElementsOf(reserved);
    for (Status.Shard shard : status.shards()) {
      assertThat(shard.leader()).isNotNull().isNotIn(reserved);
    }
  }

  /** Sends 400 batches a second, and returns the sorted milliseconds to their acknowledgements. */
  private List<Long> sendFor(long micros) {
    var waits = new ArrayList<Long>();
    int before = sent;
    List<Host> gateways =
        fleet.hosts().stream().filter(host -> host.isUp() && host.life().isAwake()).toList();
    for (long end = world.nowMicros() + micros; world.nowMicros() < end; ) {
      long sentMicros = world.nowMicros();
      var batch = batchOfOneLink(sent++);
      fleet.ask(
          world.oneOf(gateways),
          node -> node.links().save(batch),
          _ -> waits.add((world.nowMicros() - sentMicros) / MILLI),
          _ -> {});
      world.runFor(2_500);
    }
    assertThat(world.runUntil(() -> waits.size() == sent - before, 10 * SECOND)).isTrue();
    return waits.stream().sorted().toList();
  }

  private static Batch batchOfOneLink(int number) {
    var links = new ChunkBuilder();
    links.add(new Link("hub", "leaf-" + number, Sensors.EPOCH, "", List.of()));
    var origin = new Batch.Origin("producer-" + number, 0, 0);
    return new Batch(origin, new ClientKey("", ""), List.of(PackedChunk.of(links.take())));
  }

  private Status status() {
    var status = new AtomicReference<Status>();
    Host host = fleet.hosts().stream().filter(Host::isUp).toList().getLast();
    fleet.ask(host, ClusterApi::status, status::set, _ -> {});
    assertThat(world.runUntil(() -> status.get() != null, 5 * SECOND)).isTrue();
    return status.get();
  }
}
