package io.ringstream.simulation;

import static io.ringstream.simulation.World.MILLI;
import static io.ringstream.simulation.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.jimfs.Configuration;
import com.google.common.jimfs.Jimfs;
import io.ringstream.api.Freshness;
import io.ringstream.api.Link;
import io.ringstream.api.Status;
import io.ringstream.metadata.SlowNode;
import io.ringstream.model.Batch;
import io.ringstream.model.ChunkBuilder;
import io.ringstream.model.PackedChunk;
import io.ringstream.platform.fair.ClientKey;
import io.ringstream.service.ClusterApi;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Five nodes take links while one follower of a shard lags. The times are simulated. */
class ThirdReplicaTest {
  private static final Shape SHAPE =
      new Shape(5, 5, 300, 100, 100, Duration.ofMinutes(2), Duration.ofHours(1), 200, 0);

  private final FileSystem disks = Jimfs.newFileSystem(Configuration.unix());
  private final World world = new World(1, null);
  private final Fleet fleet = new Fleet(world, SHAPE, disks.getPath("/"));
  private int acknowledged;
  private Host gateway = fleet.hosts().getFirst();
  private Host third;
  private List<Host> firstTwo;
  private int sent;

  @BeforeEach
  void chooseAShardAwayFromTheActiveController() {
    fleet.calm();
    world.runFor(30 * SECOND);
    Status status = ask(ClusterApi::status);
    assertThat(status.whole()).isTrue();
    Status.Shard shard =
        status.shards().stream()
            .filter(it -> !it.members().contains(status.controlLeader()))
            .findFirst()
            .orElseThrow();
    List<Host> members = shard.members().stream().map(fleet.hosts()::get).toList();
    third = members.stream().filter(it -> it.id() != shard.leader()).findFirst().orElseThrow();
    firstTwo = members.stream().filter(it -> it != third).toList();
    gateway = fleet.hosts().get(status.controlLeader());
  }

  @AfterEach
  void close() throws IOException {
    disks.close();
  }

  @Test
  void twoDisksThatGoWhileTheThirdStallsTakeNoAcknowledgedLink() {
    sendFor(SECOND);

    assertThatAStallAndTwoLostDisksLoseNothing();
  }

  @Test
  void norDoTheyIfTheThirdIsWellAgainAndStillMarkedAsSlow() {
    third.slowDown(SlowNode.Cause.DISK, 15 * SECOND);
    world.runFor(12 * SECOND);
    sendFor(14 * SECOND);
    Status status = ask(ClusterApi::status);
    assertThat(status.nodes().get(third.id()).slow()).isTrue();
    assertThat(status.whole()).isTrue();

    assertThatAStallAndTwoLostDisksLoseNothing();
  }

  private void assertThatAStallAndTwoLostDisksLoseNothing() {
    third.life().pause(800 * MILLI);
    sendFor(790 * MILLI);

    fleet.wipeAtOnce(firstTwo);
    world.runFor(60 * SECOND);

    assertThat(acknowledged).isGreaterThan(50);
    assertThat(ask(node -> node.questions().summary(Freshness.FRESH)).links())
        .isGreaterThanOrEqualTo(acknowledged);
  }

  @Test
  void theStatusIsNotHealthyWhileAShardGoesOnWithoutAReplica() {
    third.life().pause(1_700 * MILLI);
    sendFor(1_500 * MILLI);

    Status lagging = ask(ClusterApi::status);
    assertThat(lagging.nodes()).allMatch(Status.Node::caughtUp);
    assertThat(lagging.whole()).isFalse();
    assertThat(lagging.warnings())
        .anyMatch(it -> it.contains("without waiting for node " + third.id()));

    world.runFor(20 * SECOND);
    assertThat(ask(ClusterApi::status).whole()).isTrue();
  }

  /** A hundred batches a second, of one link each, which are not retried. */
  private void sendFor(long micros) {
    for (long end = world.nowMicros() + micros; world.nowMicros() < end; sent++) {
      var links = new ChunkBuilder();
      links.add(new Link("hub", "leaf-" + sent, Sensors.EPOCH, "", List.of()));
      var batch =
          new Batch(
              new Batch.Origin("producer-" + sent, 0, 0),
              new ClientKey("", ""),
              List.of(PackedChunk.of(links.take())));
      fleet.ask(gateway, node -> node.links().save(batch), _ -> acknowledged++, _ -> {});
      world.runFor(10 * MILLI);
    }
  }

  private <T> T ask(Function<ClusterApi, CompletableFuture<T>> question) {
    var answer = new AtomicReference<T>();
    fleet.ask(gateway, question::apply, answer::set, _ -> {});
    assertThat(world.runUntil(() -> answer.get() != null, 10 * SECOND)).as("an answer").isTrue();
    return answer.get();
  }
}
