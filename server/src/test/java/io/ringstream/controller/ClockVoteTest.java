package io.ringstream.controller;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ringstream.controller.client.ClusterClock;
import io.ringstream.controller.protocol.ControllerMessages.ClockReading;
import io.ringstream.controller.protocol.ControllerMessages.ClusterTime;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Three members, of which node 2 has a wrong clock. */
class ClockVoteTest {
  private static final List<Integer> MEMBERS = List.of(0, 1, 2);
  private static final List<Integer> FIVE = List.of(0, 1, 2, 3, 4);
  private static final long START_MILLIS = Instant.parse("2026-05-05T00:00:00Z").toEpochMilli();

  private long elapsedMillis;
  private long errorMillis = Duration.ofDays(-40).toMillis();
  private long leadersErrorMillis;
  private final ClockVote vote =
      new ClockVote(() -> elapsedMillis, () -> now() + leadersErrorMillis);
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

  /** As when one host runs them all. No monotonic clock has moved, the leader's neither. */
  @Test
  void readingsFromBeforeAllMachinesWereSuspendedDoNotOutvoteTheFirstAfterIt() {
    errorMillis = 0;
    beat(0, 1, 2);

    errorMillis = Duration.ofDays(40).toMillis();
    leadersErrorMillis = errorMillis;
    beat(2);
    assertThat(ofNode2.isCurrent()).isFalse();

    vote.heard(0, new ClockReading(now() + errorMillis, now(), true));
    beat(2);
    assertThat(ofNode2.isCurrent()).isTrue();
    assertThat(ofNode2.millis()).isEqualTo(now() + errorMillis);
  }

  @Test
  void aMachineThatWasSuspendedDatesNothingUntilItsNextHeartbeat() {
    errorMillis = 0;
    beat(0, 1, 2);

    errorMillis = Duration.ofDays(40).toMillis();

    assertThat(ofNode2.isCurrent()).isFalse();
    assertThatThrownBy(() -> ofNode2.requireAgreed(ofNode2.millis())).hasMessageContaining("time");
    beat(0, 1, 2);
    assertThat(ofNode2.isCurrent()).isTrue();
  }

  @Test
  void oneClockIsNoMajorityAndOfTwoThatDifferTheLaterCounts() {
    beat(2);
    assertThat(ofNode2.isSet()).isFalse();

    beat(0, 2);
    assertThat(ofNode2.isSet()).as("while the third may still come").isFalse();

    elapsedMillis += ClockVote.WAIT_MILLIS;
    beat(0, 2);
    assertThat(ofNode2.millis()).isEqualTo(now());
    assertThat(ofNode2.isAgreed()).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"-40, -40", "-40, 0", "40, 0"})
  void twoWrongClocksOfFiveDateNothingWhileTwoRightOnesAreAway(int days, int expectedDays) {
    var wrong =
        new ClockReading(
            now() + Duration.ofDays(days).toMillis(),
            now() + Duration.ofDays(expectedDays).toMillis(),
            true);
    vote.heard(0, wrong);
    vote.heard(1, wrong);
    vote.heard(2, new ClockReading(now(), now(), true));
    elapsedMillis += ClockVote.WAIT_MILLIS;

    assertThat(vote.time(List.of(0, 1, 2, 3, 4))).hasValue(new ClusterTime(now(), false));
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
    MEMBERS.forEach(node -> vote.heard(node, new ClockReading(sentMillis, sentMillis, true)));

    assertThat(vote.time(MEMBERS)).hasValue(new ClusterTime(now(), true));
  }

  @ParameterizedTest
  @ValueSource(ints = {-40, 40})
  void theOnlyClockIsNotTrustedAfterAJumpUntilItIsBack(int days) {
    ClusterClock sole = clock(() -> errorMillis);
    long before = sole.millis();
    beat(sole);

    errorMillis += Duration.ofDays(days).toMillis();
    beat(sole);

    assertThatThrownBy(() -> sole.requireAgreed(sole.millis())).hasMessageContaining("jumped");
    assertThat(sole.millis()).isEqualTo(Math.max(before, now() + errorMillis));
    assertThat(vote.warnings(List.of(0), _ -> true))
        .singleElement()
        .asString()
        .contains("jumped 960 h");

    errorMillis -= Duration.ofDays(days).toMillis();
    beat(sole);
    assertThat(sole.isAgreed()).isTrue();
  }

  @Test
  void norAreMostClocksIfTheyJumpAlike() {
    errorMillis = 0;
    ClusterClock[] clocks = {clock(() -> 0), clock(() -> errorMillis), clock(() -> errorMillis)};
    beat(clocks);

    errorMillis = Duration.ofDays(40).toMillis();
    beat(clocks);

    assertThat(clocks).noneMatch(ClusterClock::isAgreed);
  }

  @Test
  void aNodeThatStartsAfterTheJumpDoesNotVouchForIt() {
    errorMillis = 0;
    ClusterClock[] clocks = {
      clock(() -> errorMillis), clock(() -> errorMillis), clock(() -> errorMillis)
    };
    beat(clocks);
    errorMillis = Duration.ofDays(40).toMillis();

    clocks[0] = clock(() -> errorMillis);
    beat(clocks);
    assertThat(clocks).noneMatch(ClusterClock::isAgreed);

    clocks[1].expect(now() + errorMillis);
    beat(clocks);
    assertThat(clocks).allMatch(ClusterClock::isAgreed);
  }

  @Test
  void norDoTwoOfFiveThatMissedItIfANewLeaderHearsThemFirst() {
    vote.heard(0, restarted(true));
    vote.heard(1, restarted(true));
    vote.heard(2, jumped());
    assertThat(vote.time(FIVE).orElseThrow().agreed()).isFalse();

    vote.heard(3, restarted(true));
    assertThat(vote.time(FIVE).orElseThrow().agreed()).as("most outweigh a long absence").isTrue();
  }

  @Test
  void norDoEmptyDisksHoweverManyAndHoweverEarly() {
    IntStream.range(0, 4).forEach(node -> vote.heard(node, restarted(false)));
    assertThat(vote.time(FIVE)).hasValue(new ClusterTime(now(), false));

    vote.heard(4, jumped());
    elapsedMillis += ClockVote.WAIT_MILLIS;
    assertThat(vote.time(FIVE)).hasValue(new ClusterTime(now(), false, true));
  }

  @Test
  void aFirstStartAgreesWithoutAMemberThatStaysAway() {
    IntStream.range(0, 3).forEach(node -> vote.heard(node, restarted(false)));
    elapsedMillis += ClockVote.WAIT_MILLIS;

    assertThat(vote.time(FIVE)).hasValue(new ClusterTime(now(), true));
  }

  private ClockReading restarted(boolean fitsLastRun) {
    return new ClockReading(now(), now(), false, fitsLastRun);
  }

  private ClockReading jumped() {
    return new ClockReading(now(), now() - Duration.ofDays(5).toMillis(), true);
  }

  @ParameterizedTest
  @ValueSource(ints = {-40, 40})
  void aJumpThatAnAdminHasConfirmedIsAgreedButTheNextOneIsNot(int days) {
    ClusterClock sole = clock(() -> errorMillis);
    beat(sole);
    errorMillis += Duration.ofDays(days).toMillis();
    beat(sole);

    vote.accept(vote.majorityMillis(List.of(0)));
    beat(sole);
    assertThat(sole.isAgreed()).isTrue();
    assertThat(sole.millis()).isEqualTo(now() + errorMillis);

    errorMillis += Duration.ofDays(days).toMillis();
    beat(sole);
    assertThat(sole.isAgreed()).isFalse();
  }

  @Test
  void clocksThatAreSetToOneThatHasNotJumpedAgree() {
    ClusterClock[] clocks = {clock(() -> 0), clock(() -> errorMillis), clock(() -> -errorMillis)};
    beat(clocks);

    errorMillis = 0;
    beat(clocks);

    assertThat(clocks).allMatch(ClusterClock::isAgreed);
  }

  @Test
  void withMostMembersDownAClockThatGoesOnFromAnAgreedTimeVouchesForIt() {
    errorMillis = 0;
    for (; elapsedMillis <= ClockVote.WAIT_MILLIS; elapsedMillis += 1_000) {
      vote.heard(0, new ClockReading(now(), now(), true));
      vote.heard(2, ofNode2.reading());
    }

    assertThat(vote.time(FIVE).orElseThrow().agreed()).isTrue();
  }

  @Test
  void withMostMembersDownAndNoWitnessAnAdminCanConfirmTheTime() {
    errorMillis = 0;
    for (; elapsedMillis <= ClockVote.WAIT_MILLIS; elapsedMillis += 1_000) {
      vote.heard(0, new ClockReading(now(), now(), false));
      vote.heard(1, new ClockReading(now(), now(), false));
    }
    assertThat(vote.time(FIVE).orElseThrow().agreed()).isFalse();
    assertThat(vote.warnings(FIVE, node -> node < 2))
        .singleElement()
        .asString()
        .contains("clock confirm");

    vote.accept(vote.majorityMillis(FIVE));

    assertThat(vote.time(FIVE).orElseThrow().agreed()).isTrue();
  }

  private ClusterClock clock(LongSupplier error) {
    return new ClusterClock(
        () -> Instant.ofEpochMilli(now() + error.getAsLong()), () -> elapsedMillis);
  }

  private void beat(ClusterClock... clocks) {
    List<Integer> members = IntStream.range(0, clocks.length).boxed().toList();
    members.forEach(node -> vote.heard(node, clocks[node].reading()));
    Stream.of(clocks).forEach(clock -> clock.adopt(vote.time(members).orElseThrow()));
  }

  private void beat(int... nodes) {
    for (int node : nodes) {
      vote.heard(node, node == 2 ? ofNode2.reading() : new ClockReading(now(), now(), true));
    }
    vote.time(MEMBERS).ifPresent(ofNode2::adopt);
  }

  private long now() {
    return START_MILLIS + elapsedMillis;
  }
}
