package io.ringstream.controller;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ringstream.api.Status;
import io.ringstream.controller.protocol.ControllerMessages.AskIncarnation;
import io.ringstream.controller.protocol.ControllerMessages.ClockReading;
import io.ringstream.controller.protocol.ControllerMessages.Heartbeat;
import io.ringstream.controller.protocol.ControllerMessages.HeartbeatResponse;
import io.ringstream.controller.protocol.ControllerMessages.Incarnation;
import io.ringstream.controller.protocol.NodeReport;
import io.ringstream.controller.protocol.NodeReport.ReplicaStatus;
import io.ringstream.controller.protocol.WitnessMessages.Testimony;
import io.ringstream.controller.state.ControllerState;
import io.ringstream.controller.state.NodeLiveness;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.JobMatchCounts;
import io.ringstream.metadata.JobRecord;
import io.ringstream.metadata.MetadataCache;
import io.ringstream.metadata.MetadataUpdate;
import io.ringstream.metadata.Readiness;
import io.ringstream.metadata.TestMetadata;
import io.ringstream.platform.codec.CborCodec;
import io.ringstream.platform.config.NodeAddress;
import io.ringstream.platform.loop.LoopRpc;
import io.ringstream.platform.loop.ManualEventLoop;
import io.ringstream.platform.raft.LogEntryId;
import io.ringstream.platform.rpc.ManualRpc;
import io.ringstream.platform.rpc.RpcException;
import io.ringstream.watch.WatchState;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HeartbeatsTest {
  private static final NodeAddress ELSEWHERE = new NodeAddress(1, "elsewhere", 1, 2);

  private final ManualEventLoop loop = new ManualEventLoop();
  private final ManualRpc peers = new ManualRpc();
  private final NodeLiveness liveness = new NodeLiveness(loop::nowMillis);
  private final Heartbeats heartbeats =
      new Heartbeats(new LoopRpc(peers, loop), liveness, loop::nowMillis);
  private ClusterMetadata metadata = TestMetadata.founding(2);
  private List<ReplicaStatus> replicas = List.of();

  @Test
  void aMachineThatAMemberHasLeftCannotSpeakForIt() {
    beat(ELSEWHERE, 7, 5);
    peers.fail(AskIncarnation.class, RpcException.declined("out of reach"));
    loop.runFor(1);
    beat(ELSEWHERE, 7, 5);

    assertThat(liveness.isUp(1)).isFalse();
    assertThat(liveness.hasPurged(1, 5)).isFalse();
    assertThat(liveness.announced(1)).contains(ELSEWHERE);
  }

  @Test
  void aSecondProcessWithAMembersIdIsRefused() {
    beat(ELSEWHERE, 7, 0);
    answerProbe(8);

    assertThatThrownBy(() -> beat(ELSEWHERE, 7, 0)).hasMessageContaining("Another process");
  }

  @Test
  void aProcessThatWakesAtItsSuccessorsAddressIsRefused() {
    NodeAddress member = metadata.membership().members().get(1);
    beat(member, 7, 0);
    beat(member, 8, 0);
    beat(member, 7, 5);
    assertThat(liveness.hasPurged(1, 5)).isFalse();

    answerProbe(8);
    beat(member, 8, 0);
    assertThatThrownBy(() -> beat(member, 7, 0)).hasMessageContaining("Another process");
  }

  @Test
  void aSecondProcessThatNobodyReachesDoesNotDisplaceTheMember() {
    NodeAddress member = metadata.membership().members().get(1);
    beat(member, 7, 0);
    for (int beats = 0; beats < 2; beats++) {
      beat(member, 8, 0);
      beat(member, 7, 0);
      answerProbe(7);
    }
    beat(member, 8, 0);
    assertThat(liveness.nodeReport(1).orElseThrow().incarnation()).isEqualTo(7);
  }

  @Test
  void aMemberThatSpellsItsAddressDifferentlyCountsAlsoAfterARestart() {
    for (long incarnation : new long[] {7, 8}) {
      beat(ELSEWHERE, incarnation, 0);
      answerProbe(incarnation);
      beat(ELSEWHERE, incarnation, 0);
      answerProbe(incarnation);

      assertThat(liveness.nodeReport(1).orElseThrow().incarnation()).isEqualTo(incarnation);
    }
  }

  @Test
  void aMemberThatANewControllerHasYetToHearIsNotAwayUntilItHasBeenSilent() {
    NodeAddress other = metadata.membership().members().get(1);
    assertThat(beat(other, 7, 0).readiness().mayBeUp(0)).isTrue();

    loop.runFor(NodeLiveness.QUIET_MILLIS);

    assertThat(beat(other, 7, 0).readiness().mayBeUp(0)).isFalse();
    assertThat(heartbeats.takeNewsOfLoss()).isTrue();
  }

  @Test
  void anOlderDiskIsNotReadyUntilItHasPurged() {
    var done = new JobRecord.Done(1, 1, 0, true, JobMatchCounts.NONE);
    metadata = metadata.with(new JobRecord(1, TestMetadata.largeCut(1), 1, new long[2], done));

    assertThat(beat(metadata.membership().members().get(1), 7, 0).ready()).isEmpty();
    assertThat(beat(metadata.membership().members().get(1), 7, 1).ready()).containsExactly(1);
  }

  @Test
  void aNodeThatTakesOnAReplicaIsFitToLeadItsOtherShards(@TempDir Path data) {
    var cache = new MetadataCache(data.resolve("plan"));
    cache.adopt(MetadataUpdate.of(metadata, 0));

    cache.noteReady(replyToANodeThatLacksShardOne().readiness());

    assertThat(cache.fitToLead(0)).containsExactly(1);
    assertThat(cache.fitToLead(1)).isEmpty();
  }

  @Test
  void aReplicaThatIsBehindIsAskedBeforeASilentOne() {
    replicas = List.of(ReplicaStatus.closed(0));

    Readiness readiness = beat(metadata.membership().members().get(1), 7, 0).readiness();

    assertThat(metadata.placements().placement(0).holders()).containsExactly(0, 1);
    assertThat(metadata.readersOf(0, readiness)).containsExactly(1, 0);
  }

  @Test
  void theLossOfANodeIsNewsOnce() {
    beat(metadata.membership().members().get(1), 7, 0);
    assertThat(heartbeats.takeNewsOfLoss()).isFalse();

    liveness.refused(1);
    heartbeats.reconcile(metadata);
    assertThat(heartbeats.takeNewsOfLoss()).isTrue();

    heartbeats.reconcile(metadata);
    assertThat(heartbeats.takeNewsOfLoss()).isFalse();
  }

  private HeartbeatResponse replyToANodeThatLacksShardOne() {
    replicas =
        List.of(new ReplicaStatus(0, true, false, Set.of(0, 1), null), ReplicaStatus.closed(1));
    return CborCodec.decode(
        CborCodec.encode(beat(metadata.membership().members().get(1), 7, 0)),
        HeartbeatResponse.class);
  }

  private void answerProbe(long incarnation) {
    peers.reply(AskIncarnation.class, _ -> true, new Incarnation(incarnation));
    loop.runFor(1);
  }

  private HeartbeatResponse beat(NodeAddress node, long incarnation, int purged) {
    var disk = new NodeReport.Disk(0, false);
    var report =
        new NodeReport(
            incarnation, 9, disk, 4, purged, replicas, List.of(), List.of(), Status.Delays.NONE);
    var beat =
        new Heartbeat(
            node, 0, report, new ClockReading(0, 0, true), false, Testimony.NONE, "", false, 0);

    heartbeats.heard(beat, metadata);
    heartbeats.reconcile(metadata);
    return heartbeats.reply(
        beat,
        new ControllerState(
            1, metadata, ControllerState.Ledger.empty(2), List.of(), WatchState.EMPTY),
        LogEntryId.NONE);
  }
}
