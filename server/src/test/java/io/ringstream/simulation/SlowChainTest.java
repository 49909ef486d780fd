package io.ringstream.simulation;

import static io.ringstream.simulation.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.jimfs.Configuration;
import com.google.common.jimfs.Jimfs;
import io.ringstream.api.Answer;
import io.ringstream.api.ChainRule;
import io.ringstream.api.Freshness;
import io.ringstream.api.Link;
import io.ringstream.api.LinkFilter;
import io.ringstream.model.Batch;
import io.ringstream.model.ChunkBuilder;
import io.ringstream.model.PackedChunk;
import io.ringstream.platform.fair.ClientKey;
import io.ringstream.service.ClusterApi;
import io.ringstream.service.ClusterApi.LinkQueries.Options;
import io.ringstream.shard.scan.ScanMessages.FindLinks;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The search for a shortest chain has its time, however long the forest took over its own. */
class SlowChainTest {
  private static final int LINKS = 300;
  private static final int STEP = 10;
  private static final Shape SHAPE =
      new Shape(3, 3, 4, 100, 100, Duration.ofMinutes(2), Duration.ofHours(1), 2_100, 0);

  private final FileSystem disks = Jimfs.newFileSystem(Configuration.unix());
  private final World world = new World(1, null);
  private final Fleet fleet = new Fleet(world, SHAPE, disks.getPath("/"));

  @Test
  void aShortcutIsFoundAfterTheForestHasTakenTwoSeconds() throws IOException {
    try (disks) {
      fleet.calm();
      world.runFor(20 * SECOND);
      var links = new ChunkBuilder();
      for (int at = 0; at < LINKS; at++) {
        links.add(new Link("n" + at, "n" + (at + 1), Sensors.EPOCH, "", List.of()));
      }
      for (int end = STEP; end <= LINKS; end += STEP) {
        links.add(new Link("n0", "n" + end, Sensors.EPOCH, "", List.of()));
      }
      var client = new ClientKey("", "");
      var batch =
          new Batch(new Batch.Origin("chain", 0, 0), client, List.of(PackedChunk.of(links.take())));
      ask(node -> node.links().save(batch));
      world.runFor(60 * SECOND);
      var caughtUp = new AtomicBoolean();
      while (!caughtUp.get()) {
        fleet.ask(
            node -> node.questions().summary(Freshness.FRESH), _ -> caughtUp.set(true), _ -> {});
        world.runFor(5 * SECOND);
        assertThat(world.nowMicros()).isLessThan(120 * SECOND);
      }
      fleet
          .network()
          .listen(
              (_, _, request) -> {
                if (request instanceof FindLinks) {
                  delayMessages(0);
                }
              });
      var options = new Options(LinkFilter.NONE, 1_000, Freshness.FRESH, client);

      // Messages are delayed until the search begins, and more each time, until the forest is slow.
      long tookMicros = 0;
      for (int end = STEP; end <= LINKS && tookMicros <= 2 * SECOND; end += STEP) {
        String far = "n" + end;
        delayMessages(400L * end);
        long start = world.nowMicros();
        Answer.Path path = ask(node -> node.linkQueries().path("n0", far, ChainRule.ANY, options));
        tookMicros = world.nowMicros() - start;

        assertThat(path.shortest()).isTrue();
        assertThat(path.links()).hasSize(1);
      }
      assertThat(tookMicros).as("the time that it took").isGreaterThan(2 * SECOND);
    }
  }

  private void delayMessages(long micros) {
    IntStream.range(0, SHAPE.nodes()).forEach(node -> fleet.network().slowDown(node, micros));
  }

  private <T> T ask(Function<ClusterApi, CompletableFuture<T>> request) {
    var reply = new AtomicReference<T>();
    fleet.ask(fleet.hosts().getFirst(), request, reply::set, _ -> {});
    assertThat(world.runUntil(() -> reply.get() != null, 10 * SECOND)).isTrue();
    return reply.get();
  }
}
