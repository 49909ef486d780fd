package io.ringstream.simulation;

import static io.ringstream.simulation.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.jimfs.Configuration;
import com.google.common.jimfs.Jimfs;
import io.ringstream.api.Freshness;
import io.ringstream.api.Job;
import io.ringstream.metadata.ForestGeneration;
import io.ringstream.platform.disk.SyncGuard;
import io.ringstream.service.Author;
import io.ringstream.service.ClusterApi;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/**
 * Under the strict {@link SyncGuard}, a sync in the wrong place stops its node and fails the run.
 */
class CalmSyncsTest {
  private static final Shape SHAPE =
      new Shape(5, 5, 100, 0, 20, Duration.ofMinutes(2), Duration.ofSeconds(10), 200, 0);

  private final FileSystem disks = Jimfs.newFileSystem(Configuration.unix());
  private final World world = new World(1, null);
  private final Fleet fleet = new Fleet(world, SHAPE, disks.getPath("/"));
  private final WormScan scan = new WormScan(world.split());

  @Test
  void erasMergesScrubsAndACutNeverSyncWhereRoundsWait() throws IOException {
    try (disks) {
      SyncGuard.strictly(this::scanAndCut);
    }
  }

  private void scanAndCut() {
    fleet.calm();
    world.runFor(20 * SECOND);
    saveBatches(40);
    ForestGeneration first = storedGeneration();
    assertThat(first.directory().retired()).isGreaterThan(16);
    assertThat(ask(node -> node.questions().summary(Freshness.FRESH)).links())
        .isEqualTo(scan.links());

    Author author = Author.cluster("operator");
    ask(node -> node.jobs().place(Job.Kind.CUT, "cut", WormScan.CUT, null, author));
    saveBatches(20);

    assertThat(storedGeneration().id()).isGreaterThan(first.id());
  }

  private void saveBatches(int count) {
    for (int batch = 0; batch < count; batch++) {
      WormScan.Pending next = scan.next(2);
      ask(node -> node.links().save(next.batch()));
      next.onSaved().run();
      world.runFor(SECOND);
    }
  }

  private ForestGeneration storedGeneration() {
    return fleet.hosts().getFirst().disk().metadata().orElseThrow().forests().serving();
  }

  private <T> T ask(Function<ClusterApi, CompletableFuture<T>> request) {
    var reply = new AtomicReference<T>();
    fleet.ask(fleet.hosts().getFirst(), request, reply::set, _ -> {});
    assertThat(world.runUntil(() -> reply.get() != null, 10 * SECOND)).isTrue();
    return reply.get();
  }
}
