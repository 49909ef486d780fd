package io.ringstream.simulation;

import static io.ringstream.simulation.World.MILLI;
import static io.ringstream.simulation.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.jimfs.Configuration;
import com.google.common.jimfs.Jimfs;
import io.ringstream.api.Freshness;
import io.ringstream.api.Link;
import io.ringstream.api.Status;
import io.ringstream.metadata.SlowNode.Cause;
import io.ringstream.model.Batch;
import io.ringstream.model.ChunkBuilder;
import io.ringstream.model.PackedChunk;
import io.ringstream.platform.fair.ClientKey;
import io.ringstream.service.ClusterApi;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One slow machine in an otherwise healthy cluster. The times are simulated, and so are exact. */
class SlowNodeTest {
  private static final long FOR_GOOD = 3_600 * SECOND;
  private static final Shape SHAPE =
      new Shape(5, 5, 300, 100, 100, Duration.ofMinutes(2), Duration.ofHours(1), 200, 0);

  private final FileSystem disks = Jimfs.newFileSystem(Configuration.unix());
  private final World world = new World(1, null);
  private final Fleet fleet = new Fleet(world, SHAPE, disks.getPath("/"));
  private final ChunkBuilder builder = new ChunkBuilder();
  private int sequence;

  @ParameterizedTest
  @CsvSource({"CPU,true", "DISK,true", "NETWORK,true", "CPU,false", "DISK,false", "NETWORK,false"})
  void workLeavesASlowNodeAndReturnsOnceItIsWell(Cause cause, boolean leadsControl) {
    Status healthy = start();
    int victim = leadsControl ? healthy.controlLeader() : stageHosts(healthy).getFirst();
    Host sick = fleet.hosts().get(victim);
    List<Host> others = fleet.hosts().stream().filter(host -> host != sick).toList();
    long healthyMedian = sendToAnswerMicros(others, 10).get(50);

    sick.slowDown(cause, FOR_GOOD);
    assertThat(sendToAnswerMicros(others, 5).getLast()).isGreaterThan(2 * healthyMedian);
    sendToAnswerMicros(others, 15);

    List<Long> waits = sendToAnswerMicros(others, 10);
    assertThat(waits.get(50)).isLessThan(2 * healthyMedian);
    assertThat(waits.getLast()).isLessThan(2 * SECOND);
    Status status = status(others.getFirst());
    assertThat(status.nodes()).filteredOn(Status.Node::slow).extracting("id").containsOnly(victim);
    assertThat(status.warnings())
        .anyMatch(
            text ->
                text.toLowerCase(Locale.ROOT)
                    .startsWith(
                        "node %d is slow because of its %s"
                            .formatted(victim, cause)
                            .toLowerCase(Locale.ROOT)));
    assertThat(status.controlLeader()).isNotEqualTo(victim);
    assertThat(shardLeaders(status)).doesNotContain(victim);
    assertThat(stageHosts(status)).doesNotContain(victim);
    assertThat(sick.node().isSlow()).isTrue();

    sick.speedUp();
    world.runFor(20 * SECOND);
    assertThat(sick.node().isSlow()).isTrue();
    world.runFor(30 * SECOND);
    assertThat(sick.node().isSlow()).isFalse();
    assertThat(shardLeaders(status(sick))).contains(victim);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void workLeavesANodeThatNobodyCanCall(boolean leadsControl) {
    Status healthy = start();
    int victim = leadsControl ? healthy.controlLeader() : stageHosts(healthy).getFirst();
    List<Host> others =
        fleet.hosts().stream().filter(host -> host != fleet.hosts().get(victim)).toList();

    fleet.network().blockPort(victim);
    sendToAnswerMicros(others, 20);

    assertThat(sendToAnswerMicros(others, 10).getLast()).isLessThan(5 * SECOND);
    Status status = status(others.getFirst());
    assertThat(status.warnings())
        .anyMatch(text -> text.startsWith("Node %d can call the others, but".formatted(victim)));
    assertThat(status.controlLeader()).isNotEqualTo(victim);
    assertThat(shardLeaders(status)).doesNotContain(victim);
    assertThat(stageHosts(status)).doesNotContain(victim);
  }

  @Test
  void nothingMovesIfEveryDiskIsSlow() {
    Status before = start();
    fleet.hosts().forEach(host -> host.slowDown(Cause.DISK, FOR_GOOD));
    sendToAnswerMicros(fleet.hosts(), 30);

    Status after = status(fleet.hosts().getFirst());
    assertThat(after.nodes()).allMatch(node -> node.delays().diskMs() > 400 && !node.slow());
    assertThat(after.controlLeader()).isEqualTo(before.controlLeader());
    assertThat(shardLeaders(after)).isEqualTo(shardLeaders(before));
    assertThat(stageHosts(after)).isEqualTo(stageHosts(before));
  }

  @AfterEach
  void close() throws IOException {
    disks.close();
  }

  private Status start() {
    fleet.calm();
    world.runFor(30 * SECOND);
    return status(fleet.hosts().getFirst());
  }

  /** Sends ten batches a second, and returns the sorted times to a fresh answer after each. */
  private List<Long> sendToAnswerMicros(List<Host> hosts, int seconds) {
    var waits = new ArrayList<Long>();
    for (int i = 0; i < 10 * seconds; i++) {
      builder.add(new Link("hub", Sensors.entity(i % 100), Sensors.EPOCH, "", List.of()));
      var origin = new Batch.Origin("producer-" + sequence++, 0, 0);
      var batch = new Batch(origin, new ClientKey("", ""), List.of(PackedChunk.of(builder.take())));
      long sentMicros = world.nowMicros();
      sendAndAsk(hosts, batch, () -> waits.add(world.nowMicros() - sentMicros));
      world.runFor(100 * MILLI);
    }
    assertThat(world.runUntil(() -> waits.size() == 10 * seconds, 30 * SECOND)).isTrue();
    return waits.stream().sorted().toList();
  }

  private void sendAndAsk(List<Host> hosts, Batch batch, Runnable answered) {
    fleet.ask(
        world.oneOf(hosts),
        node ->
            node.links().save(batch).thenCompose(_ -> node.questions().summary(Freshness.FRESH)),
        _ -> answered.run(),
        _ -> world.after(100 * MILLI, () -> sendAndAsk(hosts, batch, answered)));
  }

  private Status status(Host host) {
    var status = new AtomicReference<Status>();
    fleet.ask(host, ClusterApi::status, status::set, _ -> {});
    assertThat(world.runUntil(() -> status.get() != null, 5 * SECOND)).isTrue();
    return status.get();
  }

  private static List<Integer> shardLeaders(Status status) {
    return status.shards().stream().map(Status.Shard::leader).toList();
  }

  private static List<Integer> stageHosts(Status status) {
    return status.generations().getFirst().stages().stream().map(Status.Stage::host).toList();
  }
}
