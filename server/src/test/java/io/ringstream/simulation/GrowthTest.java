package io.ringstream.simulation;

import static io.ringstream.simulation.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.jimfs.Configuration;
import com.google.common.jimfs.Jimfs;
import io.ringstream.api.Freshness;
import io.ringstream.api.Link;
import io.ringstream.api.Status;
import io.ringstream.model.Batch;
import io.ringstream.model.ChunkBuilder;
import io.ringstream.model.PackedChunk;
import io.ringstream.platform.fair.ClientKey;
import io.ringstream.service.Author;
import io.ringstream.service.ClusterApi;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A cluster of three grows to twelve, and then loses a node. */
class GrowthTest {
  private static final int NODES = 12;
  private static final int BATCHES = 48;
  private static final Author OPERATOR = Author.cluster("operator");
  private static final Shape SHAPE =
      new Shape(NODES, 3, 30, 100, 4, Duration.ofSeconds(8), Duration.ofHours(1), 200, 0);

  private World world;
  private Fleet fleet;

  @ParameterizedTest
  @ValueSource(longs = {World.FIRST_SEED_THAT_GROWS, World.FIRST_SEED_THAT_GROWS + 1})
  void leadersAndTheForestSpreadAndEachLostReplicaGoesToAnotherNode(long seed) throws IOException {
    try (FileSystem disks = Jimfs.newFileSystem(Configuration.unix())) {
      world = new World(seed, null);
      fleet = new Fleet(world, SHAPE, disks.getPath("/"));
      fleet.calm();
      world.runFor(15 * SECOND);
      List<Long> watermarks = sendAll();

      IntStream.range(3, NODES).forEach(id -> ask(node -> node.nodes().admit(id, OPERATOR)));
      assertThat(ask(ClusterApi::status).warnings()).anyMatch(it -> it.contains("shards grow 12"));
      ask(node -> node.nodes().growShards(2 * NODES, OPERATOR));
      Status grown = statusAfter(40);

      assertThat(grown.whole()).isTrue();
      assertThat(grown.warnings()).noneMatch(it -> it.contains("shards grow"));
      assertThat(grown.shards().stream().map(Status.Shard::leader).distinct()).hasSize(NODES);
      Status.Generation forest = grown.generations().getFirst();
      assertThat(forest.directory().partitions()).isEqualTo(2 * NODES);
      assertThat(Set.copyOf(forest.homes())).hasSize(NODES);
      assertThat(sendAll()).isEqualTo(watermarks);

      fleet.hosts().getLast().kill(true);
      Status repaired = statusAfter(25);

      assertThat(repaired.shards()).allMatch(shard -> shard.copies() == 3);
      assertThat(
              repaired.shards().stream()
                  .flatMap(
                      shard ->
                          shard.members().stream()
                              .filter(
                                  node ->
                                      !grown.shards().get(shard.id()).members().contains(node))))
          .hasSizeGreaterThan(4)
          .doesNotHaveDuplicates();
      assertThat(sendAll()).isEqualTo(watermarks);
      assertThat(ask(node -> node.questions().summary(Freshness.FRESH)).links()).isEqualTo(BATCHES);
    }
  }

  private Status statusAfter(int seconds) {
    world.runFor(seconds * SECOND);
    return ask(ClusterApi::status);
  }

  private List<Long> sendAll() {
    return IntStream.range(0, BATCHES).mapToObj(this::send).toList();
  }

  private long send(int sequence) {
    var links = new ChunkBuilder();
    links.add(new Link("hub", "leaf-" + sequence, Sensors.EPOCH, "", List.of()));
    var batch =
        new Batch(
            new Batch.Origin("sensor", sequence, 0),
            new ClientKey("", ""),
            List.of(PackedChunk.of(links.take())));
    return ask(node -> node.links().save(batch));
  }

  private <T> T ask(Function<ClusterApi, CompletableFuture<T>> request) {
    var reply = new AtomicReference<T>();
    fleet.ask(fleet.hosts().getFirst(), request, reply::set, _ -> {});
    assertThat(world.runUntil(() -> reply.get() != null, 10 * SECOND)).isTrue();
    return reply.get();
  }
}
