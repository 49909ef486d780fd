package io.ringstream.simulation;

import static io.ringstream.simulation.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.jimfs.Configuration;
import com.google.common.jimfs.Jimfs;
import io.ringstream.api.Answer;
import io.ringstream.api.Freshness;
import io.ringstream.api.Link;
import io.ringstream.api.Status;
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
import org.junit.jupiter.api.Test;

/** A stage can outlive the memory setting under which it was made. */
class MixedMemoryTest {
  private static final Shape SHAPE =
      new Shape(3, 3, 300, 100, 100, Duration.ofMinutes(2), Duration.ofHours(1), 200, 0);

  private final FileSystem disks = Jimfs.newFileSystem(Configuration.unix());
  private final World world = new World(1, null);
  private final Fleet fleet = new Fleet(world, SHAPE, disks.getPath("/"));

  @Test
  void aNodeWithLessMemoryTakesOverAStageWithoutARebuild() throws IOException {
    try (disks) {
      fleet.calm();
      world.runFor(20 * SECOND);
      saveSpokes(0, 100);
      long generation = generation();

      for (Host host : fleet.hosts()) {
        host.kill(false);
        host.setStageCapacity(20);
      }
      fleet.hosts().forEach(Host::start);
      world.runFor(30 * SECOND);
      saveSpokes(100, 150);

      Answer.Group hub = ask(node -> node.questions().group("hub", Freshness.FRESH));
      assertThat(hub.size()).isEqualTo(151);
      assertThat(generation()).isEqualTo(generation);
    }
  }

  private void saveSpokes(int from, int to) {
    var links = new ChunkBuilder();
    for (int spoke = from; spoke < to; spoke++) {
      links.add(new Link("hub", "spoke-" + spoke, Sensors.EPOCH, "", List.of()));
    }
    var origin = new Batch.Origin("producer-" + from, 0, 0);
    var batch = new Batch(origin, new ClientKey("", ""), List.of(PackedChunk.of(links.take())));
    ask(node -> node.links().save(batch));
    world.runFor(5 * SECOND);
  }

  private long generation() {
    Status status = ask(ClusterApi::status);
    return status.generations().getFirst().id();
  }

  private <T> T ask(Function<ClusterApi, CompletableFuture<T>> request) {
    var reply = new AtomicReference<T>();
    fleet.ask(fleet.hosts().getFirst(), request, reply::set, _ -> {});
    assertThat(world.runUntil(() -> reply.get() != null, 10 * SECOND)).isTrue();
    return reply.get();
  }
}
