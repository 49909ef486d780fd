package io.ringstream.node.health;

import static io.ringstream.node.health.HealthWatchdog.MEMORY_SECONDS;
import static io.ringstream.node.health.HealthWatchdog.OVERDUE_SECONDS;
import static io.ringstream.node.health.HealthWatchdog.STOP_AFTER_SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.TestMetadata;
import io.ringstream.platform.codec.FeatureLevels;
import io.ringstream.platform.config.NodeAddress;
import io.ringstream.platform.loop.EventLoopWatchdog;
import io.ringstream.platform.loop.ManualEventLoop;
import io.ringstream.platform.rpc.ManualRpc;
import io.ringstream.platform.rpc.Rpc;
import io.ringstream.platform.rpc.RpcRequest;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

class HealthWatchdogTest {
  private final ManualEventLoop loop = new ManualEventLoop();
  private final List<FakeNode> nodes = new ArrayList<>();
  private ClusterMetadata metadata;
  private int requests;

  @Test
  void aNodeWhoseDiskHangsWithdrawsIsNamedAndLaterStops() {
    FakeNode sick = start(5);
    sick.hangs = true;
    run(OVERDUE_SECONDS - 1);
    assertThat(sick.withdrawals).isZero();

    run(2);
    assertThat(sick.isCutOff).isTrue();
    assertThat(nodes.get(3).watchdog.warnings())
        .singleElement()
        .asString()
        .startsWith("Node 0 has withdrawn");
    run(STOP_AFTER_SECONDS - 5);
    assertThat(sick.stopped).isFalse();
    run(10);
    assertThat(sick.stopped).isTrue();
  }

  @Test
  void itComesBackOnceItsDiskHasWorkedForAWhile() {
    FakeNode sick = start(3);
    hang(30, List.of(sick));
    assertThat(sick.isCutOff).isTrue();

    run(MEMORY_SECONDS);
    assertThat(sick.isCutOff).isFalse();
    run(300);
    assertThat(sick.stopped).isFalse();
    assertThat(nodes.get(1).watchdog.warnings()).isEmpty();
  }

  @Test
  void aDiskThatCrawlsStaysOutButDoesNotStopItsNode() {
    FakeNode sick = start(3);
    for (int call = 0; call < 20; call++) {
      hang(12, List.of(sick));
    }

    assertThat(sick.withdrawals).isOne();
    assertThat(sick.stopped).isFalse();
  }

  @Test
  void aDiskWhoseEveryCallIsNearlyOverdueCostsItsNodeAllWorkUntilItIsQuickAgain() {
    FakeNode sick = start(3);
    sick.probeSeconds = OVERDUE_SECONDS - 1;

    for (int call = 0; call < 30; call++) {
      hang(OVERDUE_SECONDS - 1, List.of(sick));
      assertThat(sick.isCutOff).isTrue();
    }
    sick.probeSeconds = 0;
    run(MEMORY_SECONDS);

    assertThat(sick.withdrawals).isOne();
    assertThat(sick.isCutOff).isFalse();
    assertThat(sick.stopped).isFalse();
  }

  @Test
  void aDiskThatIsStuckEvenForTheProbeIsLeftAfterThreeSeconds() {
    FakeNode sick = start(3);
    sick.hangs = true;
    sick.probeHangsToo = true;

    run(HealthWatchdog.STUCK_SECONDS - 1);
    assertThat(sick.isCutOff).isFalse();

    run(1);
    assertThat(sick.isCutOff).isTrue();
  }

  @Test
  void disksThatAreAllStuckAtAboutTheSameTimeCostNothing() {
    FakeNode first = start(5);
    nodes.forEach(node -> node.probeHangsToo = true);

    nodes.forEach(node -> node.hangs = true);
    // The idle nodes meet the fault only with their next probe, and their timers start at 0.
    nodes.forEach(node -> node.stallSeconds = node.equals(first) ? 0 : -2);
    nodes.forEach(node -> node.hungMillis = loop.nowMillis());
    hang(60, nodes);
    run(30);

    assertNothingWasGivenUp();
  }

  @Test
  void disksThatAllCrawlMoveNoLeadership() {
    start(3);
    nodes.forEach(node -> node.probeSeconds = OVERDUE_SECONDS - 1);
    run(20);
    for (int call = 0; call < 10; call++) {
      hang(OVERDUE_SECONDS - 1, nodes);
    }
    run(20);

    assertNothingWasGivenUp();
  }

  @Test
  void aBusyDiskWhoseCallsEndCostsNotEvenAMessage() {
    FakeNode busy = start(3);
    for (int call = 0; call < 100; call++) {
      hang(OVERDUE_SECONDS - 2, List.of(busy));
    }

    assertThat(requests).isZero();
    assertNothingWasGivenUp();
  }

  @Test
  void aStallThatAllShareEndsNoNodeEvenIfItsMainLoopHangs() {
    FakeNode first = start(5);
    EventLoopWatchdog.watch(new ManualEventLoop(), loop, first.watchdog::isInCharge);
    first.hangs = true;
    run(2);
    hang(600, nodes.subList(1, 5));
    run(2);
    first.hangs = false;
    run(30);

    assertNothingWasGivenUp();
    assertThatThrownBy(() -> run(60)).hasMessageContaining("main loop");
  }

  @Test
  void aNodeThatTheOthersNeedStaysAndHandsOverWhatItCan() {
    FakeNode sick = start(5);
    nodes.get(3).isDown = true;
    sick.hangs = true;
    run(300);

    assertThat(sick.withdrawals).isZero();
    assertThat(sick.stopped).isFalse();
    assertThat(sick.watchdog.overdueMillis()).isPositive();
    assertThat(sick.successors)
        .containsEntry(ClusterMetadata.CONTROLLER_GROUP, List.of(1, 2))
        .doesNotContainKey(3);
    assertThat(nodes.get(2).watchdog.warnings())
        .singleElement()
        .asString()
        .startsWith("The disk of node 0");
  }

  @Test
  void aNodeThatMustStaySendsClientsAwayUnlessAllShareItsStall() {
    FakeNode sick = start(3);
    nodes.get(2).isDown = true;
    sick.hangs = true;
    run(20);
    assertThat(sick.withdrawals).isZero();
    assertThat(sick.watchdog.isWorseThanOthers()).isTrue();

    nodes.get(1).hangs = true;
    run(20);
    assertThat(sick.watchdog.isWorseThanOthers()).isFalse();
  }

  @Test
  void aNodeThatHasWithdrawnComesBackWhenAnotherIsLost() {
    FakeNode sick = start(3);
    sick.hangs = true;
    run(20);
    nodes.get(1).isDown = true;
    run(300);

    assertThat(sick.withdrawals).isOne();
    assertThat(sick.isCutOff).isFalse();
    assertThat(sick.stopped).isFalse();
  }

  @Test
  void theOnlyNodeWaitsForItsDisk() {
    start(1);
    hang(600, nodes);

    assertNothingWasGivenUp();
  }

  @Test
  void aFaultThatStopsNoWorkOnlyReachesTheStatus() {
    start(3).warnings = List.of("The log is blocked.");
    run(300);

    assertThat(nodes).allMatch(it -> it.watchdog.warnings().equals(List.of("The log is blocked.")));
    assertNothingWasGivenUp();
  }

  private void assertNothingWasGivenUp() {
    assertThat(nodes).allMatch(it -> it.withdrawals == 0 && !it.stopped && it.successors.isEmpty());
  }

  /** Returns node 0. */
  private FakeNode start(int count) {
    metadata = TestMetadata.founding(count).withFeatureLevel(FeatureLevels.SECOND);
    for (int id = 0; id < count; id++) {
      nodes.add(new FakeNode(id));
    }
    run(1);
    return nodes.getFirst();
  }

  private void hang(int seconds, List<FakeNode> some) {
    some.forEach(node -> node.hangs = true);
    run(seconds);
    some.forEach(node -> node.hangs = false);
    run(1);
  }

  private void run(int seconds) {
    loop.runFor(1_000L * seconds);
  }

  private final class FakeNode implements HealthWatchdog.Host, Rpc {
    final int id;
    final ManualRpc handlers = new ManualRpc();
    final HealthWatchdog watchdog;
    final Map<Integer, List<Integer>> successors = new HashMap<>();
    List<String> warnings = List.of();
    boolean hangs;
    boolean probeHangsToo;
    boolean isDown;
    boolean isCutOff;
    boolean stopped;
    long hungMillis;
    int stallSeconds;
    int probeSeconds;
    int withdrawals;

    FakeNode(int id) {
      this.id = id;
      watchdog = new HealthWatchdog(this, this, loop);
      watchdog.start(() -> metadata);
    }

    @Override
    public int diskStallSeconds() {
      stallSeconds = hangs ? stallSeconds + 1 : 0;
      return Math.max(0, stallSeconds);
    }

    @Override
    public int probeStallSeconds() {
      return probeHangsToo ? stallSeconds : 0;
    }

    @Override
    public long millisSinceProbe() {
      return hangs && probeHangsToo ? loop.nowMillis() - hungMillis : 0;
    }

    @Override
    public int probeSeconds() {
      return probeSeconds;
    }

    @Override
    public List<String> warnings() {
      return warnings;
    }

    @Override
    public void withdraw(Class<?> exceptRequests) {
      isCutOff = true;
      withdrawals++;
    }

    @Override
    public void rejoin() {
      isCutOff = false;
    }

    @Override
    public void handOver(int group, List<Integer> to) {
      successors.put(group, to);
    }

    @Override
    public void stop(String why) {
      stopped = true;
    }

    @Override
    public int self() {
      return id;
    }

    @Override
    public <R> CompletableFuture<R> call(int node, RpcRequest<R> request, long timeoutMillis) {
      requests++;
      return nodes.get(node).isDown
          ? new CompletableFuture<>()
          : nodes.get(node).handlers.ask(request);
    }

    @Override
    public <R, Q extends RpcRequest<R>> void serve(
        Class<Q> type, Function<Q, CompletableFuture<R>> handler) {
      handlers.serve(type, handler);
    }

    @Override
    public void meet(Collection<NodeAddress> members) {}
  }
}
