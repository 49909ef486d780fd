package io.ringstream.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.api.Status;
import io.ringstream.controller.protocol.CheckNodes;
import io.ringstream.controller.protocol.ControllerMessages.AskIncarnation;
import io.ringstream.controller.protocol.ControllerMessages.Incarnation;
import io.ringstream.controller.protocol.NodeReport;
import io.ringstream.controller.state.NodeLiveness;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.TestMetadata;
import io.ringstream.platform.codec.FeatureLevels;
import io.ringstream.platform.loop.LoopRpc;
import io.ringstream.platform.loop.ManualEventLoop;
import io.ringstream.platform.rpc.ManualRpc;
import io.ringstream.platform.rpc.RpcException;
import java.util.List;
import org.junit.jupiter.api.Test;

class FailureDetectorTest {
  private static final int NODE = 1;
  private static final long INCARNATION = 7;
  private static final long LONG_AGO = -NodeLiveness.START_UP_MILLIS;

  private final ManualEventLoop loop = new ManualEventLoop();
  private final ManualRpc peers = new ManualRpc();
  private ClusterMetadata metadata = TestMetadata.founding(3);
  private long stalledMillis;
  private NodeLiveness liveness;

  @Test
  void aProcessThatIsGoneIsDownWithinHalfASecond() {
    leadAndHearOnce();
    loop.runFor(500);
    refuse();

    assertThat(liveness.isDown(NODE)).isTrue();
    beat();
    assertThat(liveness.isUp(NODE)).isTrue();
  }

  @Test
  void aProcessThatBreaksItsConnectionAndKeepsRefusingIsDownAtOnce() {
    leadAndHearOnce();
    breakConnection();
    refuse();
    refuse();
    assertThat(liveness.isUp(NODE)).isTrue();

    refuse();
    assertThat(liveness.isDown(NODE)).isTrue();
  }

  @Test
  void aBrokenConnectionAloneCostsNothing() {
    leadAndHearOnce();
    breakConnection();
    refuse();
    answerFor(0, INCARNATION);

    assertThat(liveness.isUp(NODE)).isTrue();
    assertThat(peers.waiting(AskIncarnation.class)).isEmpty();
  }

  @Test
  void aProcessThatCallsButCannotBeCalledIsTakenForEndedOnlyOnce() {
    aProcessThatBreaksItsConnectionAndKeepsRefusingIsDownAtOnce();
    beat();

    breakConnection();

    assertThat(peers.waiting(AskIncarnation.class)).isEmpty();
    assertThat(liveness.isUp(NODE)).isTrue();
  }

  @Test
  void aBusyProcessStaysUpButNotForEver() {
    leadAndHearOnce();

    answerFor(NodeLiveness.BUSY_MILLIS - 200, INCARNATION);
    assertThat(liveness.isUp(NODE)).isTrue();
    answerFor(200, INCARNATION);
    assertThat(liveness.isDown(NODE)).isTrue();
  }

  @Test
  void aNewProcessDoesNotKeepTheOldOnesHeartbeatAlive() {
    leadAndHearOnce();
    answerFor(500, INCARNATION + 1);

    assertThat(liveness.isDown(NODE)).isTrue();
  }

  @Test
  void aSilentMachineIsDownAfterTheTimeout() {
    leadAndHearOnce();

    loop.runFor(NodeLiveness.SILENCE_MILLIS - 1);
    assertThat(liveness.isUp(NODE)).isTrue();
    loop.runFor(1);
    assertThat(liveness.isDown(NODE)).isTrue();
  }

  @Test
  void theLeadersOwnStallIsNotHeldAgainstOthers() {
    leadAndHearOnce();
    stalledMillis = 5_000;

    assertThat(liveness.isUp(NODE)).isTrue();
    loop.runFor(1_000);
    assertThat(liveness.isUp(NODE)).isTrue();
  }

  @Test
  void aNewLeaderDoesNotWaitForTheOneThatDied() {
    lead(LONG_AGO);
    refuse();

    assertThat(liveness.isDown(NODE)).isTrue();
  }

  @Test
  void aLeaderThatHasJustStartedWaitsForOthersToStart() {
    lead(0);
    loop.runFor(NodeLiveness.START_UP_MILLIS - 100);
    refuse();

    assertThat(liveness.isDown(NODE)).isFalse();
    loop.runFor(100);
    assertThat(liveness.isDown(NODE)).isTrue();
  }

  @Test
  void theOthersAreToldOnceOfANodeThatIsSilent() {
    leadAndHearOnce();

    loop.runFor(NodeLiveness.QUIET_MILLIS - 100);
    assertThat(peers.waiting(CheckNodes.class)).isEmpty();

    loop.runFor(10_000);
    assertThat(peers.waiting(CheckNodes.class))
        .hasSize(2)
        .containsOnly(new CheckNodes(List.of(NODE)));
  }

  @Test
  void theyAreNotToldOfOneThatIsBusy() {
    leadAndHearOnce();

    answerFor(5_000, INCARNATION);

    assertThat(peers.waiting(CheckNodes.class)).isEmpty();
  }

  @Test
  void anOlderReleaseIsNeverTold() {
    metadata = metadata.withFeatureLevel(FeatureLevels.THIRD - 1);
    leadAndHearOnce();

    loop.runFor(10_000);

    assertThat(peers.waiting(CheckNodes.class)).isEmpty();
  }

  @Test
  void aNewLeaderCountsItsPredecessorsSilenceFromItsLastCall() {
    lead(LONG_AGO);
    liveness.inherit(NODE, 900);

    loop.runFor(NodeLiveness.QUIET_MILLIS - 900);

    assertThat(liveness.isSilentFor(NODE, NodeLiveness.QUIET_MILLIS)).isTrue();
  }

  private void lead(long startedMillis) {
    liveness = new NodeLiveness(() -> loop.nowMillis() + stalledMillis, startedMillis);
    loop.every(100, () -> List.of(0, 2).forEach(this::beat));
    new FailureDetector(new LoopRpc(peers, loop), liveness, () -> metadata);
    loop.runFor(0);
  }

  private void leadAndHearOnce() {
    lead(LONG_AGO);
    beat();
    answerFor(0, INCARNATION);
  }

  private void beat() {
    beat(NODE);
  }

  private void beat(int node) {
    liveness.heard(
        node,
        new NodeReport(
            INCARNATION,
            1,
            new NodeReport.Disk(0, false),
            1,
            0,
            List.of(),
            List.of(),
            List.of(),
            Status.Delays.NONE));
  }

  private void breakConnection() {
    peers.breakConnectionTo(NODE);
    loop.runFor(0);
  }

  private void refuse() {
    peers.fail(AskIncarnation.class, RpcException.declined("out of reach"));
    loop.runFor(0);
  }

  private void answerFor(long millis, long incarnation) {
    for (long passed = 0; passed <= millis; passed += 100) {
      loop.runFor(passed == 0 ? 0 : 100);
      if (!peers.waiting(AskIncarnation.class).isEmpty()) {
        peers.reply(AskIncarnation.class, _ -> true, new Incarnation(incarnation));
        loop.runFor(0);
      }
    }
  }
}
