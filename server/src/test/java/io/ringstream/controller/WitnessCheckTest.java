package io.ringstream.controller;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ringstream.api.Refusal;
import io.ringstream.controller.client.Witness;
import io.ringstream.controller.protocol.HistoryMark;
import io.ringstream.controller.protocol.WitnessMessages.AskWitness;
import io.ringstream.controller.protocol.WitnessMessages.Testimony;
import io.ringstream.controller.state.ControllerStateMachine;
import io.ringstream.controller.state.NextControllerState;
import io.ringstream.metadata.MetadataCache;
import io.ringstream.metadata.TestMetadata;
import io.ringstream.platform.codec.CborCodec;
import io.ringstream.platform.config.Configs;
import io.ringstream.platform.config.DiskTrust;
import io.ringstream.platform.config.NodeConfig;
import io.ringstream.platform.loop.LoopRpc;
import io.ringstream.platform.loop.ManualEventLoop;
import io.ringstream.platform.raft.LogEntryId;
import io.ringstream.platform.raft.ManualLog;
import io.ringstream.platform.raft.RaftReplicaHandle.Open;
import io.ringstream.platform.rpc.ManualRpc;
import io.ringstream.platform.rpc.RpcException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A leader of three members, whose history has the round 2 from the tenure {@link #OURS}. */
class WitnessCheckTest {
  private static final long OURS = 7;
  private static final long OTHER = 8;

  private ManualRpc peers;
  private final ManualEventLoop loop = new ManualEventLoop();
  private final ControllerStateMachine machine = CommitBatcherTest.founded(3);
  private final ManualLog<Boolean> log = new ManualLog<>(machine);
  private final Open<Boolean, ControllerStateMachine> leader = new Open<>(log, machine);
  private WitnessCheck check;

  @BeforeEach
  void lead(@TempDir Path data) {
    start(data, DiskTrust.NONE);
    commitRound(OURS, false);
  }

  private void start(Path data, DiskTrust trust) {
    Duration day = Duration.ofDays(1);
    NodeConfig config =
        Configs.withTrust(Configs.of("c", 0, TestMetadata.members(3), data, day, day), trust);
    peers = new ManualRpc();
    var own = new Witness(config, new MetadataCache(data.resolve("plan")));
    check = new WitnessCheck(config, new LoopRpc(peers, loop), own, () -> Optional.of(leader));
  }

  @Test
  void anOrdinaryElectionDoesNotWaitForTheLostLeader() {
    assertThat(check.clears(leader)).isFalse();

    answer(seen(OURS, 2));
    assertThat(check.clears(leader)).isFalse();
    answer(seen(OURS, 2));

    assertThat(check.clears(leader)).isTrue();
  }

  @Test
  void aTrustedDiskThatIsKnownToBeOlderLeadsOnlyIfTheLossIsAccepted(@TempDir Path data) {
    start(data, DiskTrust.LATEST);
    assertThat(check.clears(leader)).isFalse();
    answer(seen(OURS, 2));
    answer(seen(OURS, 3));
    assertThat(check.clears(leader)).isFalse();

    start(data, DiskTrust.DESPITE_LOSS);
    check.hear(1, seen(OURS, 3));
    assertThat(check.clears(leader)).isTrue();
  }

  @Test
  void afterAPowerCutItWaitsForANodeThatStartsLateButNotForEver() {
    check.clears(leader);
    answer(Testimony.NONE);
    answer(Testimony.NONE);
    long startMillis = loop.nowMillis();

    while (!check.clears(leader)) {
      peers.fail(AskWitness.class, RpcException.declined("connection refused"));
      loop.runFor(500);
    }

    assertThat(loop.nowMillis() - startMillis)
        .isBetween(RollCall.START_UP_MILLIS, RollCall.START_UP_MILLIS + 500);
  }

  @Test
  void aRoundWhoseNumberWasUsedAgainStopsAConfirmedLeader() {
    check.hear(1, seen(OTHER, 2));

    assertThat(check.clears(leader)).isFalse();
    log.confirm();
    loop.runFor(1);

    assertThatThrownBy(check::requireNotGoneBack).hasMessageContaining("nodes [1] have seen");
  }

  @Test
  void aDeposedLeaderRaisesNoAlarmAndTheObjectionLapsesAsItCatchesUp() {
    check.hear(1, seen(OTHER, 3));
    assertThat(check.clears(leader)).isFalse();
    log.failConfirmation();
    loop.runFor(1);
    assertThatNoException().isThrownBy(check::requireNotGoneBack);

    commitRound(OTHER, false);
    check.review();

    assertThat(check.hasObjections()).isFalse();
  }

  @Test
  void anObjectionOutlastsItsWitnessUntilThatHasAnEmptyFolder() {
    check.hear(1, seen(OURS, 3));
    loop.runFor(1_001);
    peers.fail(AskWitness.class, RpcException.declined("connection refused"));
    loop.runFor(1_000);
    check.review();
    assertThat(check.hasObjections()).isTrue();

    answer(Testimony.NONE);
    check.review();

    assertThat(check.hasObjections()).isFalse();
  }

  @Test
  void aNodeOfAnEarlierReleaseTestifiesByItsMetadataAlone() {
    long version = machine.state().metadata().version();

    check.hear(1, new Testimony(HistoryMark.NONE, version, false, false));
    assertThat(check.hasObjections()).isFalse();

    check.hear(1, new Testimony(HistoryMark.NONE, version + 1, false, false));
    assertThat(check.hasObjections()).isTrue();
  }

  @Test
  void afterAVouchOnlyAConfirmedLeaderStopsTheNodeThatKnowsMore() {
    commitRound(OTHER, true);
    Testimony lost = seen(OURS, 3);
    check.hear(1, lost);
    assertThat(check.hasObjections()).isFalse();
    assertThat(check.admits(lost)).isFalse();

    var whileDeposed = check.turnAway(lost);
    log.failConfirmation();
    var whileLeading = check.turnAway(lost);
    log.confirm();

    assertThat(whileDeposed.exceptionNow()).isInstanceOf(RpcException.class);
    assertThat(whileLeading.exceptionNow()).isInstanceOf(Refusal.class);
  }

  @Test
  void aDiskThatLedAloneCannotStopTheClusterThatHasGrown() {
    var alone = new HistoryMark(OTHER, 90, new LogEntryId(9, 99), 0, false);
    var testimony = new Testimony(alone, 50, false, false);

    check.hear(0, testimony);

    assertThat(check.hasObjections()).isFalse();
    assertThat(check.admits(testimony)).isFalse();
  }

  private static Testimony seen(long tenure, long round) {
    var mark = new HistoryMark(tenure, round, new LogEntryId(1, round), 0, true);
    return new Testimony(mark, 1, true, false);
  }

  private void answer(Testimony testimony) {
    peers.reply(AskWitness.class, _ -> true, testimony);
    loop.runFor(0);
  }

  private void commitRound(long tenure, boolean vouched) {
    var next = new NextControllerState(machine.state());
    next.belongTo(tenure, vouched);
    next.nextWatermark();
    machine.apply(CborCodec.encode(next.toRound()));
  }
}
