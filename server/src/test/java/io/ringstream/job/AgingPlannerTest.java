package io.ringstream.job;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.KnownBug;
import io.ringstream.api.Policy;
import io.ringstream.job.AgingPlanner.Standing;
import io.ringstream.metadata.ClockJumps;
import io.ringstream.predicate.compile.PredicateCompiler;
import io.ringstream.shard.protocol.Arrivals;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A quota of 1,000 links, or 50 for the token "small", and a retention of a week. */
class AgingPlannerTest {
  private static final long DAY = Policy.Aging.DAILY_SECONDS;
  private static final long NOW = 20_000 * DAY;
  private static final long RETENTION_START = NOW - 7 * DAY;

  private final AgingPlanner planner =
      new AgingPlanner(
          new Policy.Aging(1_000, Map.of("small", 50L), List.of("case"), 7 * DAY, DAY),
          Instant.ofEpochSecond(NOW),
          ClockJumps.NONE);
  private SenderCensus census = new SenderCensus();

  @Test
  void aLinkGoesOnlyBehindAWholeQuotaAndNoLaterThanTheRoundingAllows() {
    var random = new Random(1);
    for (int round = 0; round < 300; round++) {
      census = new SenderCensus();
      long[] seconds =
          random
              .longs(1_001 + random.nextInt(3_000), NOW - (1L << random.nextInt(2, 29)), NOW)
              .sorted()
              .toArray();
      LongStream.of(seconds).forEach(second -> send("office", second, 1));
      long exactBorder = Math.min(RETENTION_START, seconds[seconds.length - 1_000]);

      Standing office = standing("office");

      assertThat(office.borderSecond())
          .isBetween(exactBorder - (RETENTION_START - exactBorder) / 64, exactBorder);
      assertThat(office.going())
          .isEqualTo(LongStream.of(seconds).filter(it -> it < office.borderSecond()).count());
    }
  }

  @Test
  void aFloodOfAnyLengthCostsAnotherTokenNothing() {
    sendDaily("office", 400, 3);
    sendDaily("branch", 400, 2);
    Standing before = standing("office");

    for (int days : new int[] {8, 30, 400}) {
      sendDaily("stolen", days, 1_000_000);

      assertThat(standing("office")).isEqualTo(before);
      assertThat(planner.cut(planner.standings(census)).drop())
          .contains("stolen", "office")
          .doesNotContain("branch");
    }
  }

  @Test
  void withinOneTokenAFloodAndRealGrowthBothDisplaceItsOldestLinks() {
    sendDaily("office", 100, 5);
    send("office", NOW, 5_000);

    assertThat(standing("office").borderSecond()).isEqualTo(RETENTION_START);
    assertThat(standing("office").going()).isEqualTo(93 * 5);
    assertThat(standing("office").isWellOver()).isTrue();
  }

  @Test
  @ExpectedToFail(
      value = "A flood counts against its token's quota like real links",
      withExceptions = KnownBug.class)
  void aFloodCostsItsOwnTokenNoRealLink() {
    sendDaily("office", 100, 5);
    assertThat(standing("office").going()).isZero();

    send("office", NOW, 1_000_000);

    KnownBug.showsIn(() -> assertThat(standing("office").going()).isZero());
  }

  @Test
  void aTokenMayHaveAQuotaOfItsOwn() {
    sendDaily("small", 60, 10);
    sendDaily("office", 60, 10);

    assertThat(standing("small").going()).isEqualTo(530);
    assertThat(standing("office").going()).isZero();
  }

  @Test
  void noLaterLinkGoesInPlaceOfASparedOne() {
    sendDaily("office", 20, 50);
    census.add(new Arrivals("office", NOW - 90 * DAY, 700, 0));

    assertThat(standing("office").going()).isZero();
  }

  @Test
  void aSteadyTokenWhoseQuotaHoldsItsRetentionAndItsHeldLinksIsNotRefused() {
    sendDaily("office", 20, 50);
    census.add(new Arrivals("office", NOW - 90 * DAY, 600, 0));
    assertThat(standing("office").isWellOver()).isFalse();

    census.add(new Arrivals("office", NOW - 90 * DAY, 400, 0));
    assertThat(standing("office").isWellOver()).isTrue();
  }

  @Test
  void linksThatStayOnlyForTheRoundingGetNoTokenRefused() {
    send("import", NOW - 90 * DAY, 9_000);

    assertThat(standing("import").going()).isZero();
    assertThat(standing("import").isWellOver()).isFalse();
  }

  @Test
  void theCutItselfStatesTheRetentionAndTheSparedTags() {
    sendDaily("office", 30, 1_000);

    assertThat(planner.cut(planner.standings(census)).drop())
        .isEqualTo(
            "time < %1$s && received < %1$s && !(\"case\" in tags) && (sender == \"office\" && received < %1$s)"
                .formatted("timestamp(\"" + Instant.ofEpochSecond(RETENTION_START) + "\")"));
  }

  @Test
  void sendersForWhichThePredicateHasNoRoomAreLeftToAnotherCut() {
    for (int sender = 0; sender < 1_000; sender++) {
      sendDaily("site-" + sender, 10, 1_000 + sender);
    }

    AgingPlanner.Cut cut = planner.cut(planner.standings(census));

    assertThat(cut.isWhole()).isFalse();
    assertThat(cut.drop())
        .contains("site-999")
        .hasSizeLessThanOrEqualTo(PredicateCompiler.MAX_CHARS);
  }

  private void sendDaily(String sender, int days, long links) {
    LongStream.rangeClosed(1, days).forEach(day -> send(sender, NOW - day * DAY, links));
  }

  private void send(String sender, long second, long links) {
    census.add(
        new Arrivals(
            sender,
            Arrivals.periodOf(second, RETENTION_START),
            links,
            second < RETENTION_START ? links : 0));
  }

  private Standing standing(String sender) {
    return planner.standings(census).stream()
        .filter(it -> it.sender().equals(sender))
        .findFirst()
        .orElseThrow();
  }
}
