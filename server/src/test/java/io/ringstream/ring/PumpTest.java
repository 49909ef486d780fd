package io.ringstream.ring;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.config.Configs;
import io.ringstream.config.NodeConfig;
import io.ringstream.control.ControlClient;
import io.ringstream.control.ControlMessages.Horizon;
import io.ringstream.control.ControlMessages.Role;
import io.ringstream.directory.ForestFolders;
import io.ringstream.metrics.Counters;
import io.ringstream.net.Endpoint;
import io.ringstream.net.ManualLoop;
import io.ringstream.net.ManualPeers;
import io.ringstream.net.PeerFailure;
import io.ringstream.plan.Briefing;
import io.ringstream.plan.OrderCounts;
import io.ringstream.plan.Plan;
import io.ringstream.plan.Plans;
import io.ringstream.shard.ShardMessages.Fed;
import io.ringstream.shard.ShardMessages.Feed;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A head that needs 100 links from its one shard. */
class PumpTest {
  private final ManualLoop loop = new ManualLoop();
  private final ManualPeers peers = new ManualPeers();
  private Pump pump;

  @BeforeEach
  void start(@TempDir Path data) {
    NodeConfig config = Configs.of("c", 0, Plans.members(1), data, Duration.ZERO, Duration.ZERO);
    Plan plan = Plans.founding(1);
    Briefing briefing = Plans.briefing(data, plan);
    var endpoint = new Endpoint(peers, loop);
    var control = new ControlClient(config, endpoint, briefing);
    var site =
        new Site(endpoint, loop, briefing, control, new Counters(), new ForestFolders(data), 4);
    pump = new Pump(site, plan.serving(), 1 << 20, () -> {});
    pump.aimAt(new Horizon(1, new long[] {100}, new int[1], new int[1], Role.SERVING, 0, 1));
  }

  @Test
  void patienceGrowsUntilACostlyReadFitsInIt() {
    assertThat(List.of(timeOut(), timeOut(), timeOut(), timeOut(), timeOut(), timeOut()))
        .containsExactly(10_000L, 30_000L, 90_000L, 270_000L, 600_000L, 600_000L);
  }

  @Test
  void patienceShrinksAgainOnceReadsAreQuick() {
    timeOut();
    assertThat(pull()).isEqualTo(30_000);

    peers.reply(Feed.class, _ -> true, new Fed(1, 0, OrderCounts.NONE, 0, List.of()));
    loop.runFor(0);

    assertThat(pull()).isEqualTo(10_000);
  }

  @Test
  void linksKeepTheStagesThatTheyNeedFromTheRequestUntilTheyAreSent() {
    pump.pull(Long.MAX_VALUE, true, 3);
    assertThat(pump.oldestRetired(5)).isEqualTo(3);

    peers.reply(Feed.class, _ -> true, new Fed(100, 0, OrderCounts.NONE, 0, List.of()));
    loop.runFor(0);
    assertThat(pump.oldestRetired(5)).isEqualTo(5);
    assertThat(pump.heldRetired()).isEqualTo(3);

    pump.take();
    assertThat(pump.heldRetired()).isGreaterThan(5);
  }

  /** Returns how long the pump will wait for the links. */
  private long pull() {
    pump.pull(Long.MAX_VALUE, true, 0);
    return peers.timeoutMillis(Feed.class);
  }

  private long timeOut() {
    long patienceMillis = pull();
    loop.runFor(patienceMillis);
    peers.fail(Feed.class, PeerFailure.unknown("no reply in time"));
    loop.runFor(1_000);
    return patienceMillis;
  }
}
