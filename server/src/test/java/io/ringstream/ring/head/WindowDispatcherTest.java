package io.ringstream.ring.head;

import static io.ringstream.ring.head.WindowDispatcher.MAX_LINKS_PER_HUB;
import static io.ringstream.ring.head.WindowDispatcher.MAX_LINKS_PER_REPLY;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.ringstream.controller.client.ControllerClient;
import io.ringstream.controller.protocol.ControllerMessages.Role;
import io.ringstream.controller.protocol.ControllerMessages.WatermarkResponse;
import io.ringstream.directory.ForestFolders;
import io.ringstream.home.Attempt;
import io.ringstream.home.HomeGrid;
import io.ringstream.home.HomeRoutes;
import io.ringstream.home.RoundPlan;
import io.ringstream.home.RoundRouter;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.HomeAssignment;
import io.ringstream.metadata.MetadataCache;
import io.ringstream.metadata.RingCheckpoint;
import io.ringstream.metadata.RingEpochId;
import io.ringstream.metadata.TestMetadata;
import io.ringstream.platform.config.Configs;
import io.ringstream.platform.config.NodeConfig;
import io.ringstream.platform.disk.DiskLedger;
import io.ringstream.platform.loop.LoopRpc;
import io.ringstream.platform.loop.ManualEventLoop;
import io.ringstream.platform.metrics.Counters;
import io.ringstream.platform.rpc.ManualRpc;
import io.ringstream.ring.protocol.RingContext;
import io.ringstream.shard.protocol.ShardMessages.FeedRow;
import io.ringstream.shard.protocol.ShardMessages.FeedWindow;
import io.ringstream.shard.protocol.ShardMessages.WindowResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** However a backlog lies in the shards, no message of its rounds has too many links. */
class WindowDispatcherTest implements WindowDispatcher.Head {
  private static final int NODES = 25;
  private static final HomeAssignment HOMES =
      new HomeAssignment(
          IntStream.range(0, NODES).mapToObj(id -> new HomeAssignment.Host(id, 1)).toList(),
          List.of(),
          4_000_000,
          2_000_000);

  @Test
  void everyReplyAndEveryHubsLettersFitOneMessage(@TempDir Path data) {
    ClusterMetadata metadata = TestMetadata.laidOutWithHome(NODES, 0);
    MetadataCache metadataCache = TestMetadata.metadataCache(data, metadata);
    int shards = metadata.placements().shards().size();
    var random = new SplittableRandom(1);
    int roundsThroughHubs = 0;
    for (int trial = 0; trial < 300; trial++) {
      long[] backlog = new long[shards];
      long most = 1L << random.nextInt(10, 22);
      random
          .ints(1L << random.nextInt(7), 0, shards)
          .forEach(it -> backlog[it] = random.nextLong(1, most));
      Round round = firstRound(backlog);

      List<FeedRow> requests = feed(round, metadataCache, data);

      Multiset<Integer> byShard = HashMultiset.create();
      Multiset<Integer> byHub = HashMultiset.create();
      for (FeedRow request : requests) {
        assertThat(request.windows().stream().mapToLong(WindowDispatcherTest::links).sum())
            .isLessThanOrEqualTo(MAX_LINKS_PER_REPLY);
        for (FeedWindow window : request.windows()) {
          byShard.add(window.read().shard(), links(window));
          Optional.ofNullable(requireNonNull(window.route()).plan())
              .map(RoundPlan::hubs)
              .ifPresent(hubs -> byHub.add(hubs.sending(), links(window)));
        }
      }
      assertThat(byShard).hasSize((int) round.plannedSize());
      assertThat(byShard.entrySet())
          .allMatch(it -> it.getCount() <= HomeAssignment.MAX_ROUND_LINKS_PER_SHARD);
      assertThat(byHub.entrySet()).allMatch(it -> it.getCount() <= MAX_LINKS_PER_HUB);
      roundsThroughHubs += byHub.isEmpty() ? 0 : 1;
    }
    assertThat(roundsThroughHubs).isBetween(50, 250);
  }

  private static int links(FeedWindow window) {
    return (int) (window.read().to() - window.read().from());
  }

  /** The rounds before it had small bundles, so that it is as large as a round can be. */
  private static Round firstRound(long[] backlog) {
    var planner =
        new RoundPlanner(
            new RingEpochId(1, 1),
            RingCheckpoint.empty(backlog.length),
            HOMES,
            ReadPolicy.ALL_LINKS);
    planner.pace().resume(1);
    int[] leaders = IntStream.range(0, backlog.length).toArray();
    planner.aimAt(new WatermarkResponse(1, 1, backlog, leaders, leaders, Role.SERVING, 0, 1));
    return planner
        .nextRound(
            0, Long.MAX_VALUE, true, 0, (number, kept) -> new Attempt(number, kept, List.of()))
        .orElseThrow();
  }

  private List<FeedRow> feed(Round round, MetadataCache metadataCache, Path data) {
    var peers = new ManualRpc();
    var endpoint = new LoopRpc(peers, new ManualEventLoop());
    NodeConfig config =
        Configs.of("c", 0, TestMetadata.members(NODES), data, Duration.ZERO, Duration.ZERO);
    var context =
        new RingContext(
            endpoint,
            endpoint.loop(),
            metadataCache,
            new ControllerClient(config, endpoint, metadataCache),
            new Counters(),
            new ForestFolders(data),
            DiskLedger.unlimited());
    new WindowDispatcher(context, HOMES, new Absences(endpoint, _ -> {}), this)
        .feedByRows(
            round,
            new RoundRouter(new HomeGrid(HomeRoutes.of(HOMES.copies()))),
            new RoundRouter.Steps(2, true, false));
    return peers.waiting(FeedRow.class);
  }

  @Override
  public boolean isUnderWay(Round round) {
    return true;
  }

  @Override
  public boolean isUnfit(int node) {
    return false;
  }

  @Override
  public Optional<Round.Range> windowEnded(Round round, Round.Range range, WindowResponse reply) {
    throw new AssertionError("nobody replies");
  }

  @Override
  public void fail(Round round, int suspect) {
    throw new AssertionError("nobody replies");
  }
}
