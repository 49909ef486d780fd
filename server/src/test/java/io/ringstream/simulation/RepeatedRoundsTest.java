package io.ringstream.simulation;

import static io.ringstream.simulation.World.MILLI;
import static io.ringstream.simulation.World.SECOND;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.jimfs.Configuration;
import com.google.common.jimfs.Jimfs;
import io.ringstream.api.Freshness;
import io.ringstream.metadata.ForestGeneration;
import io.ringstream.metadata.MetadataCache;
import io.ringstream.node.PlannedStop;
import io.ringstream.service.Author;
import io.ringstream.shard.protocol.ShardMessages.FeedWindow;
import io.ringstream.simulation.EventCounts.Event;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A home is lost or moved in the middle of a scan. The times are simulated. */
class RepeatedRoundsTest {
  private final FileSystem disks = Jimfs.newFileSystem(Configuration.unix());
  private final World world = new World(1_000_019, null);
  private final WormScan scan = new WormScan(world.split());
  private Fleet fleet;
  private Host gateway;
  private boolean isScanning = true;
  private int unsaved;
  private long lastAnswerMicros;
  private long longestGapMicros;

  enum Loss {
    KILLED,
    FROZEN,
    CUT_OFF
  }

  @AfterEach
  void close() throws IOException {
    disks.close();
  }

  @ParameterizedTest
  @CsvSource({"7,KILLED", "7,FROZEN", "7,CUT_OFF", "32,FROZEN"})
  void itCostsARoundAndNoRingEpoch(int nodes, Loss loss) throws IOException {
    ForestGeneration before = scanOn(nodes, nodes);
    Host home =
        requireNonNull(before.ring().homes()).nodesByPartition().reversed().stream()
            .filter(node -> !fleet.network().headAndLeader().contains(node))
            .filter(node -> before.ring().stages().stream().noneMatch(it -> it.host() == node))
            .map(fleet.hosts()::get)
            .findFirst()
            .orElseThrow();

    longestGapMicros = 0;
    awaitAWindowOf(home);
    strike(home, loss);
    world.runFor(8 * SECOND);

    assertThat(world.histogram().hasAnyOf(List.of(Event.ROUND_REPEATED))).isTrue();
    assertThatAnswersWentOnSince(before);
  }

  @Test
  void aRollingRestartCostsNoRingEpoch() throws IOException {
    ForestGeneration before = scanOn(5, 5);
    longestGapMicros = 0;
    for (Host host : fleet.hosts()) {
      gateway = fleet.hosts().get((host.id() + 2) % fleet.hosts().size());
      CompletableFuture<PlannedStop.Outcome> outcome = new ZoneFaults(world, fleet).restart(host);
      assertThat(world.runUntil(() -> !host.isUp(), 10 * SECOND)).isTrue();
      assertThat(outcome).isCompletedWithValue(PlannedStop.Outcome.HANDED_OVER);
      assertThat(world.runUntil(host::isUp, 30 * SECOND)).isTrue();
      world.runFor(5 * SECOND);
    }

    assertThat(world.histogram().hasAnyOf(List.of(Event.JOINED_COPY_SERVES))).isTrue();
    assertThatAnswersWentOnSince(before);
  }

  @Test
  void aNewNodeGetsHomesWithoutOne() throws IOException {
    ForestGeneration before = scanOn(5, 4);
    longestGapMicros = 0;
    fleet.ask(gateway, node -> node.nodes().admit(4, Author.cluster("operator")), _ -> {}, _ -> {});
    world.runFor(40 * SECOND);

    assertThat(requireNonNull(serving().ring().homes()).nodesByPartition()).contains(4);
    assertThatAnswersWentOnSince(before);
  }

  private void assertThatAnswersWentOnSince(ForestGeneration before) throws IOException {
    assertThat(serving().ringEpochId()).isEqualTo(before.ringEpochId());
    assertThat(Math.max(longestGapMicros, world.nowMicros() - lastAnswerMicros))
        .as("microseconds without a fresh answer")
        .isLessThan(500 * MILLI);
    assertThatEveryNameCountsOnce();
  }

  private ForestGeneration scanOn(int nodes, int founders) throws IOException {
    var shape =
        new Shape(
            nodes, founders, 30_000, 0, 10_000, Duration.ofMinutes(2), Duration.ofHours(1), 20, 0);
    fleet = new Fleet(world, shape, disks.getPath("/"));
    fleet.calm();
    world.runFor(30 * SECOND);
    gateway = fleet.hosts().getFirst();
    gateway = fleet.hosts().get(serving().head());
    world.repeat(10 * MILLI, () -> isScanning, this::send);
    world.repeat(10 * MILLI, () -> isScanning, this::ask);
    world.runFor(2 * SECOND);
    return serving();
  }

  private void awaitAWindowOf(Host host) {
    var isAsked = new AtomicBoolean();
    fleet
        .network()
        .listen(
            (_, to, request) ->
                isAsked.compareAndSet(false, to == host.id() && request instanceof FeedWindow));
    assertThat(world.runUntil(isAsked::get, SECOND)).isTrue();
    world.runFor(MILLI);
  }

  private void strike(Host home, Loss loss) {
    long micros = 4 * SECOND;
    List<Integer> all = fleet.hosts().stream().map(Host::id).toList();
    switch (loss) {
      case KILLED -> {
        home.kill(false);
        world.after(micros, home::start);
      }
      case FROZEN -> home.life().pause(micros);
      case CUT_OFF -> {
        fleet.network().block(new Network.Barrier(List.of(home.id()), all), micros);
        fleet.network().block(new Network.Barrier(all, List.of(home.id())), micros);
      }
    }
  }

  private void send() {
    unsaved++;
    save(scan.next(2));
  }

  private void save(WormScan.Pending pending) {
    fleet.ask(
        gateway,
        node -> node.links().save(pending.batch()),
        _ -> {
          unsaved--;
          pending.onSaved().run();
        },
        _ -> world.after(100 * MILLI, () -> save(pending)));
  }

  private void ask() {
    if (scan.hasSaved(0)) {
      String host = WormScan.name(scan.savedHost(0));
      fleet.ask(
          gateway,
          node -> node.questions().connected(WormScan.name(0), host, Freshness.FRESH),
          answer -> {
            assertThat(answer.connected()).isTrue();
            longestGapMicros = Math.max(longestGapMicros, world.nowMicros() - lastAnswerMicros);
            lastAnswerMicros = world.nowMicros();
          },
          Analysts::temporary);
    }
  }

  private void assertThatEveryNameCountsOnce() {
    isScanning = false;
    assertThat(world.runUntil(() -> unsaved == 0, 20 * SECOND)).isTrue();
    var entities = new AtomicLong();
    fleet.ask(
        gateway,
        node -> node.questions().summary(Freshness.FRESH),
        it -> entities.set(it.entities()),
        _ -> {});
    world.runFor(SECOND);
    assertThat(entities).hasValue(IntStream.of(scan.groupSizes(false)).sum());
  }

  private ForestGeneration serving() throws IOException {
    return MetadataCache.read(gateway.disk().data().resolve("plan")).forests().serving();
  }
}
