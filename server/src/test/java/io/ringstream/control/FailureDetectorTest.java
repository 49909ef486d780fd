package io.ringstream.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.api.Status;
import io.ringstream.control.FailureDetector.AskIncarnation;
import io.ringstream.control.FailureDetector.Incarnation;
import io.ringstream.net.Endpoint;
import io.ringstream.net.ManualLoop;
import io.ringstream.net.ManualPeers;
import io.ringstream.net.PeerFailure;
import java.util.List;
import org.junit.jupiter.api.Test;

class FailureDetectorTest {
  private static final int NODE = 1;
  private static final long INCARNATION = 7;
  private static final long LONG_AGO = -Roster.START_UP_MILLIS;

  private final ManualLoop loop = new ManualLoop();
  private final ManualPeers peers = new ManualPeers();
  private long stalledMillis;
  private Roster roster;

  @Test
  void aProcessThatIsGoneIsDownWithinHalfASecond() {
    leadAndHearOnce();
    loop.runFor(500);
    refuse();

    assertThat(roster.isDown(NODE)).isTrue();
    beat();
    assertThat(roster.isUp(NODE)).isTrue();
  }

  @Test
  void aBusyProcessStaysUpButNotForEver() {
    leadAndHearOnce();

    answerFor(Roster.BUSY_MILLIS - 200, INCARNATION);
    assertThat(roster.isUp(NODE)).isTrue();
    answerFor(200, INCARNATION);
    assertThat(roster.isDown(NODE)).isTrue();
  }

  @Test
  void aNewProcessDoesNotKeepTheOldOnesHeartbeatAlive() {
    leadAndHearOnce();
    answerFor(500, INCARNATION + 1);

    assertThat(roster.isDown(NODE)).isTrue();
  }

  @Test
  void aSilentMachineIsDownAfterTheTimeout() {
    leadAndHearOnce();

    loop.runFor(Roster.SILENCE_MILLIS - 1);
    assertThat(roster.isUp(NODE)).isTrue();
    loop.runFor(1);
    assertThat(roster.isDown(NODE)).isTrue();
  }

  @Test
  void theLeadersOwnStallIsNotHeldAgainstOthers() {
    leadAndHearOnce();
    stalledMillis = 5_000;

    assertThat(roster.isUp(NODE)).isTrue();
    loop.runFor(1_000);
    assertThat(roster.isUp(NODE)).isTrue();
  }

  @Test
  void aNewLeaderDoesNotWaitForTheOneThatDied() {
    lead(LONG_AGO);
    refuse();

    assertThat(roster.isDown(NODE)).isTrue();
  }

  @Test
  void aLeaderThatHasJustStartedWaitsForOthersToStart() {
    lead(0);
    loop.runFor(Roster.START_UP_MILLIS - 100);
    refuse();

    assertThat(roster.isDown(NODE)).isFalse();
    loop.runFor(100);
    assertThat(roster.isDown(NODE)).isTrue();
  }

  private void lead(long startedMillis) {
    roster = new Roster(() -> loop.nowMillis() + stalledMillis, startedMillis);
    new FailureDetector(new Endpoint(peers, loop), roster, () -> List.of(NODE));
    loop.runFor(0);
  }

  private void leadAndHearOnce() {
    lead(LONG_AGO);
    beat();
    answerFor(0, INCARNATION);
  }

  private void beat() {
    roster.heard(
        NODE,
        new Vitals(
            INCARNATION,
            1,
            new Vitals.Disk(0, false),
            1,
            0,
            List.of(),
            List.of(),
            List.of(),
            Status.Delays.NONE));
  }

  private void refuse() {
    peers.fail(AskIncarnation.class, PeerFailure.declined("out of reach"));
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
