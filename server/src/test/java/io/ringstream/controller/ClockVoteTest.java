package io.ringstream.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.controller.client.ClusterClock;
import io.ringstream.controller.protocol.ControllerMessages.ClusterTime;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Three members, of which node 2 has a wrong clock. */
class ClockVoteTest {
  private static final List<Integer> MEMBERS = List.of(0, 1, 2);
  private static final long START_MILLIS = Instant.parse("2026-05-05T00:00:00Z").toEpochMilli();

  private long elapsedMillis;
  private long errorMillis = Duration.ofDays(-40).toMillis();
  private final ClockVote vote = new ClockVote(() -> elapsedMillis);
  private final ClusterClock ofNode2 =
      new ClusterClock(() -> Instant.ofEpochMilli(now() + errorMillis), () -> elapsedMillis - 77);

  @ParameterizedTest
  @ValueSource(ints = {-40, 8})
  void theNodeGoesByTheOthersTimeAndTheStatusNamesIt(int days) {
    errorMillis = Duration.ofDays(days).toMillis();
    beat(0, 1, 2);
    elapsedMillis += 200;

    assertThat(ofNode2.millis()).isEqualTo(now());
    assertThat(ofNode2.isAgreed()).isTrue();
    assertThat(vote.warnings(MEMBERS, _ -> true)).singleElement().asString().contains("node 2");
  }

  @Test
  void aJumpBetweenTwoHeartbeatsDoesNotShow() {
    errorMillis = 0;
    beat(0, 1, 2);
    errorMillis = Duration.ofDays(40).toMillis();

    assertThat(ofNode2.millis()).isEqualTo(now());
  }

  @Test
  void oneClockIsNoMajorityAndOfTwoThatDifferTheLaterCounts() {
    beat(2);
    assertThat(ofNode2.isSet()).isFalse();

    beat(0, 2);
    assertThat(ofNode2.millis()).isEqualTo(now());
    assertThat(ofNode2.isAgreed()).isFalse();
  }

  @Test
  void anAgreedTimeOutlastsTheMajority() {
    beat(0, 1, 2);

    ofNode2.adopt(new ClusterTime(0, false));

    assertThat(ofNode2.millis()).isEqualTo(now());
  }

  @Test
  void heartbeatsThatWaitedThroughTheLeadersPauseDoNotPutTheTimeBack() {
    beat(0, 1, 2);
    long sentMillis = now();
    elapsedMillis += 600_000;
    MEMBERS.forEach(node -> vote.heard(node, sentMillis));

    assertThat(vote.time(MEMBERS)).hasValue(new ClusterTime(now(), true));
  }

  @Test
  @ExpectedToFail("In a cluster of one, now follows a clock that jumps, and so do cuts by age")
  void theOnlyClockIsNotTrustedAfterAJump() {
    vote.heard(0, now());
    elapsedMillis += 200;

    vote.heard(0, now() + Duration.ofDays(40).toMillis());

    assertThat(vote.time(List.of(0)).filter(ClusterTime::agreed).stream())
        .allMatch(time -> time.millis() == now());
  }

  private void beat(int... nodes) {
    for (int node : nodes) {
      vote.heard(node, now() + (node == 2 ? errorMillis : 0));
    }
    vote.time(MEMBERS).ifPresent(ofNode2::adopt);
  }

  private long now() {
    return START_MILLIS + elapsedMillis;
  }
}
