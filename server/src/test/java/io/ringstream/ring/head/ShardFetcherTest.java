package io.ringstream.ring.head;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.controller.client.ControllerClient;
import io.ringstream.controller.protocol.ControllerMessages.Role;
import io.ringstream.controller.protocol.ControllerMessages.WatermarkResponse;
import io.ringstream.directory.ForestFolders;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.JobMatchCounts;
import io.ringstream.metadata.MetadataCache;
import io.ringstream.metadata.TestMetadata;
import io.ringstream.platform.config.Configs;
import io.ringstream.platform.config.NodeConfig;
import io.ringstream.platform.disk.DiskLedger;
import io.ringstream.platform.loop.LoopRpc;
import io.ringstream.platform.loop.ManualEventLoop;
import io.ringstream.platform.metrics.Counters;
import io.ringstream.platform.rpc.ManualRpc;
import io.ringstream.platform.rpc.RpcException;
import io.ringstream.ring.protocol.RingContext;
import io.ringstream.shard.protocol.ShardMessages.Feed;
import io.ringstream.shard.protocol.ShardMessages.FeedResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A head that needs 100 links from its one shard. */
class ShardFetcherTest {
  private final ManualEventLoop loop = new ManualEventLoop();
  private final ManualRpc peers = new ManualRpc();
  private ShardFetcher fetcher;

  @BeforeEach
  void start(@TempDir Path data) {
    NodeConfig config =
        Configs.of("c", 0, TestMetadata.members(1), data, Duration.ZERO, Duration.ZERO);
    ClusterMetadata metadata = TestMetadata.founding(1);
    MetadataCache metadataCache = TestMetadata.metadataCache(data, metadata);
    var endpoint = new LoopRpc(peers, loop);
    var control = new ControllerClient(config, endpoint, metadataCache);
    var context =
        new RingContext(
            endpoint,
            loop,
            metadataCache,
            control,
            new Counters(),
            new ForestFolders(data),
            DiskLedger.unlimited(),
            4);
    fetcher = new ShardFetcher(context, metadata.serving(), 1 << 20, () -> {});
    fetcher.aimAt(
        new WatermarkResponse(1, 1, new long[] {100}, new int[1], new int[1], Role.SERVING, 0, 1));
  }

  @Test
  void timeoutGrowsUntilACostlyReadFitsInIt() {
    assertThat(List.of(timeOut(), timeOut(), timeOut(), timeOut(), timeOut(), timeOut()))
        .containsExactly(10_000L, 30_000L, 90_000L, 270_000L, 600_000L, 600_000L);
  }

  @Test
  void timeoutShrinksAgainOnceReadsAreQuick() {
    timeOut();
    assertThat(pull()).isEqualTo(30_000);

    peers.reply(Feed.class, _ -> true, new FeedResponse(1, 0, JobMatchCounts.NONE, 0, List.of()));
    loop.runFor(0);

    assertThat(pull()).isEqualTo(10_000);
  }

  @Test
  void linksKeepTheStagesThatTheyNeedFromTheRequestUntilTheyAreSent() {
    fetcher.pull(Long.MAX_VALUE, true, 3);
    assertThat(fetcher.oldestRetired(5)).isEqualTo(3);

    peers.reply(Feed.class, _ -> true, new FeedResponse(100, 0, JobMatchCounts.NONE, 0, List.of()));
    loop.runFor(0);
    assertThat(fetcher.oldestRetired(5)).isEqualTo(5);
    assertThat(fetcher.heldRetired()).isEqualTo(3);

    fetcher.take();
    assertThat(fetcher.heldRetired()).isGreaterThan(5);
  }

  /** Returns how long the pump will wait for the links. */
  private long pull() {
    fetcher.pull(Long.MAX_VALUE, true, 0);
    return peers.timeoutMillis(Feed.class);
  }

  private long timeOut() {
    long timeoutMillis = pull();
    loop.runFor(timeoutMillis);
    peers.fail(Feed.class, RpcException.unknown("no reply in time"));
    loop.runFor(1_000);
    return timeoutMillis;
  }
}
