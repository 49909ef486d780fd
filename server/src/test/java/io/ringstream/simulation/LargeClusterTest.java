package io.ringstream.simulation;

import static io.ringstream.simulation.World.MILLI;
import static io.ringstream.simulation.World.SECOND;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.jimfs.Configuration;
import com.google.common.jimfs.Jimfs;
import io.ringstream.api.Answer;
import io.ringstream.api.Freshness;
import io.ringstream.api.Job;
import io.ringstream.api.Link;
import io.ringstream.api.Status;
import io.ringstream.controller.protocol.BuildMessages.RunTask;
import io.ringstream.controller.protocol.ControllerMessages.Heartbeat;
import io.ringstream.controller.protocol.ControllerMessages.ReportShardProgress;
import io.ringstream.controller.protocol.GatherMessages.GatheredHeartbeats;
import io.ringstream.controller.protocol.GatherMessages.GatheredReports;
import io.ringstream.controller.protocol.GatherMessages.PassHeartbeat;
import io.ringstream.controller.protocol.GatherMessages.PassReport;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.ForestGeneration;
import io.ringstream.metadata.MetadataCache;
import io.ringstream.metadata.StageAssignment;
import io.ringstream.model.Batch;
import io.ringstream.model.ChunkBuilder;
import io.ringstream.model.PackedChunk;
import io.ringstream.platform.fair.ClientKey;
import io.ringstream.service.Author;
import io.ringstream.service.ClusterApi;
import io.ringstream.shard.protocol.ShardMessages.FeedWindow;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.ToIntFunction;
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

  @Test
  void aFrozenBuilderAndThenAFrozenHeadAreReplacedWithinTheRingEpoch() throws IOException {
    sendFor(SECOND);
    long ringEpoch = metadata().forests().serving().ringEpoch();

    for (ToIntFunction<ForestGeneration> role :
        List.<ToIntFunction<ForestGeneration>>of(
            ForestGeneration::builder, ForestGeneration::head)) {
      int frozen = role.applyAsInt(metadata().forests().serving());
      fleet.hosts().get(frozen).life().pause(4 * SECOND);
      var summary = new AtomicReference<Answer.Summary>();
      Host asked = fleet.hosts().get(homes().getFirst());
      fleet.ask(asked, node -> node.questions().summary(Freshness.FRESH), summary::set, _ -> {});

      assertThat(world.runUntil(() -> summary.get() != null, 1_200 * MILLI)).isTrue();
      assertThat(summary.get().largest()).isEqualTo(sent + 1);
      sendFor(SECOND);
      world.runFor(10 * SECOND);
      assertThat(role.applyAsInt(metadata().forests().serving())).isNotEqualTo(frozen);
    }
    assertThat(metadata().forests().serving().ringEpoch()).isEqualTo(ringEpoch);
  }

  @Test
  void theControllerHearsFromRowsAndNotFromEveryNode() {
    int active = status().controlLeader();
    sendFor(SECOND);
    Multiset<Class<?>> requests = HashMultiset.create();
    fleet
        .network()
        .listen((_, to, request) -> requests.add(request.getClass(), to == active ? 1 : 0));

    List<Long> waits = sendFor(4 * SECOND);

    assertThat(requests.count(ReportShardProgress.class)).isZero();
    assertThat(requests.count(Heartbeat.class) + requests.count(GatheredHeartbeats.class))
        .as("heartbeats, of which each node sends 16")
        .isLessThan(NODES * 16 / 2);
    assertThat(requests.count(GatheredReports.class)).isBetween(100, 4 * 210);
    assertThat(waits.getLast()).isLessThan(150);
  }

  /** The gatherers' disks and logs go on, so that nothing but the gathering is held up. */
  @Test
  void gatherersThatHangCostOneShortWaitAndNoNodeCountsAsSilent() throws IOException {
    var gatherers = new HashSet<Integer>();
    fleet
        .network()
        .listen(
            (_, to, request) -> {
              if (request instanceof PassReport) {
                gatherers.add(to);
              }
            });
    sendFor(SECOND);
    long ringEpoch = metadata().forests().serving().ringEpoch();
    assertThat(gatherers).hasSizeGreaterThan(4);

    for (int node : gatherers) {
      Port port = fleet.hosts().get(node).port();
      port.serve(PassReport.class, _ -> new CompletableFuture<>());
      port.serve(PassHeartbeat.class, _ -> new CompletableFuture<>());
    }

    var askedDirectly = new HashSet<Integer>();
    fleet
        .network()
        .listen(
            (from, _, request) -> {
              if (request instanceof ReportShardProgress) {
                askedDirectly.add(from);
              }
            });

    assertThat(sendFor(SECOND).getLast()).isLessThanOrEqualTo(300L);
    assertThat(askedDirectly)
        .as("the leaders whose reports met a gatherer that hangs")
        .containsAll(status().shards().stream().map(Status.Shard::leader).toList());
    assertThat(sendFor(3 * SECOND).getLast()).isLessThan(150);
    assertThat(status().whole()).isTrue();
    assertThat(metadata().forests().serving().ringEpoch()).isEqualTo(ringEpoch);
  }

  @Test
  void aFullNodeShedsItsWorkInTwoStepsAndGetsItBackOnlyWithIdleTime() throws IOException {
    ForestGeneration before = metadata().forests().serving();
    int node = before.ring().homes().node(NODES - 4);
    Host full = fleet.hosts().get(node);
    assertThat(status().shards()).anyMatch(shard -> shard.leader() == node);

    full.occupy(90);
    world.runFor(15 * SECOND);
    assertThat(full.node().isSpared()).isTrue();
    assertThat(status().shards()).noneMatch(shard -> shard.leader() == node);
    assertThat(metadata().forests().serving().ring().homes().avoided()).contains(node);
    assertThat(metadata().forests().serving().ringEpoch()).isEqualTo(before.ringEpoch());

    world.runFor(65 * SECOND);
    assertThat(homes()).doesNotContain(node);
    assertThat(status().whole()).isTrue();

    full.occupy(50);
    world.runFor(80 * SECOND);
    assertThat(homes()).doesNotContain(node);

    full.speedUp();
    world.runFor(80 * SECOND);
    assertThat(homes()).contains(node);
    assertThat(status().shards()).anyMatch(shard -> shard.leader() == node);
    assertThat(full.node().isSpared()).isFalse();
  }

  @Test
  void machinesThatTheirHostsStealFromLeaveTheControllerTheRingAndTheRounds() throws IOException {
    List<Integer> weak =
        List.of(status().controlLeader(), metadata().forests().serving().head(), NODES - 4);
    weak.forEach(node -> fleet.hosts().get(node).beStolenFrom());
    world.runFor(70 * SECOND);

    assertThat(metadata().placements().control().members()).doesNotContainAnyElementsOf(weak);
    assertThat(homes()).doesNotContainAnyElementsOf(weak);
    assertThat(status().shards()).noneMatch(shard -> weak.contains(shard.leader()));
    assertThatNodesAreReserved();
  }

  @Test
  void aShortSpellOfStolenTimeMovesAWorkersShardButNoMemberOfTheController() throws IOException {
    ClusterMetadata before = metadata();
    int worker = homes().get(NODES - 4);
    List<Host> weak =
        List.of(fleet.hosts().get(worker), fleet.hosts().get(before.forests().serving().head()));

    weak.forEach(Host::beStolenFrom);
    world.runFor(8 * SECOND);
    assertThat(status().shards()).noneMatch(shard -> shard.leader() == worker);

    weak.forEach(Host::speedUp);
    world.runFor(20 * SECOND);
    assertThat(fleet.hosts().get(worker).node().isSpared()).isFalse();
    assertThat(metadata().placements().control().members())
        .isEqualTo(before.placements().control().members());
    assertThat(metadata().forests().serving().ringEpoch())
        .isEqualTo(before.forests().serving().ringEpoch());
  }

  private List<Integer> homes() throws IOException {
    return metadata().forests().serving().ring().homes().nodesByPartition();
  }

  @Test
  void aCutIsBuiltByTheOtherNodesFromHalvesOfTheShards() throws IOException {
    sendFor(2 * SECOND);
    var runners = new HashSet<Integer>();
    var readingTasks = new HashSet<Integer>();
    fleet
        .network()
        .listen(
            (_, to, request) -> {
              if (request instanceof RunTask task) {
                runners.add(to);
                readingTasks.add(task.id().step() == 0 ? task.id().task() : 0);
              }
            });

    fleet.ask(
        node ->
            node.jobs()
                .place(Job.Kind.CUT, "cut", "dst.endsWith('7')", null, Author.cluster("operator")),
        _ -> {},
        _ -> {});
    world.runFor(20 * SECOND);

    ForestGeneration serving = metadata().forests().serving();
    assertThat(serving.id()).isEqualTo(2);
    assertThat(requireNonNull(serving.directory().base()).links()).isEqualTo(sent - sent / 10);
    assertThat(readingTasks).hasSize(2 * NODES);
    assertThat(runners).hasSize(NODES - 5).noneMatch(metadata()::isSpared);
  }

  private ClusterMetadata metadata() throws IOException {
    Host active = fleet.hosts().get(status().controlLeader());
    return MetadataCache.read(active.disk().data().resolve("plan"));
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
    ClusterMetadata metadata = metadata();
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
