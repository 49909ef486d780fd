package io.ringstream.ring.head;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import io.ringstream.controller.protocol.ControllerMessages.Role;
import io.ringstream.controller.protocol.ControllerMessages.WatermarkResponse;
import io.ringstream.home.Attempt;
import io.ringstream.home.WindowOutcome;
import io.ringstream.metadata.HomeAssignment;
import io.ringstream.metadata.JobMatchCounts;
import io.ringstream.metadata.RingCheckpoint;
import io.ringstream.metadata.RingEpochId;
import io.ringstream.ring.head.Round.Range;
import io.ringstream.shard.protocol.ShardMessages.Feed;
import io.ringstream.shard.protocol.ShardMessages.WindowResponse;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RoundPlannerTest {
  private static final RoundPlanner.Attempts ATTEMPTS =
      (number, kept) -> new Attempt(number, kept, List.of());
  private static final long ROOM = Long.MAX_VALUE;
  private static final int MANY_STAGES = Integer.MAX_VALUE;

  /** A round has at most 131,072 links, and an era is full at 1,048,576 or at 200,000 names. */
  private static final HomeAssignment HOMES =
      new HomeAssignment(
          List.of(new HomeAssignment.Host(0, 1), new HomeAssignment.Host(1, 1)),
          List.of(),
          1_000_000,
          400_000);

  private RoundPlanner planner = planner(ReadPolicy.ALL_LINKS);
  private long now;

  @Test
  void everyPositionIsFedOnceWhateverTheOrderAndLengthOfTheWindows() {
    var random = new SplittableRandom(1);
    long[] goal = new long[2];
    long[] fed = new long[2];
    for (int watermark = 1; watermark <= 200; watermark++) {
      goal[0] += random.nextLong(200_000);
      goal[1] += random.nextLong(3);
      planner.aimAt(target(watermark, goal.clone()));
      int era = 0;
      while (!planner.isAtRest()) {
        assertThat(planner.watermark()).isEqualTo(RingCheckpoint.BETWEEN_WATERMARKS);
        var open = new ArrayDeque<>(next(ROOM, era).orElseThrow().ranges());
        while (!open.isEmpty()) {
          Range range = random.nextBoolean() ? open.removeFirst() : open.removeLast();
          long end =
              random.nextBoolean() ? range.to() : random.nextLong(range.from(), range.to()) + 1;
          fed[range.shard()] += end - range.from();
          planner
              .windowEnded(range, reply(end, end - range.from(), 0, 0), now)
              .ifPresent(open::add);
        }
        era = Math.max(era, planner.take(MANY_STAGES).sealsBefore());
      }
      RingCheckpoint point = planner.take(MANY_STAGES).point();
      assertThat(fed).isEqualTo(goal).isEqualTo(point.positions());
      assertThat(point.links()).isEqualTo(LongStream.of(goal).sum());
      assertThat(planner.watermark()).isEqualTo(watermark);
    }
  }

  @Test
  void aLongWayIsCutIntoRoundsThatGiveEveryShardTheSameFraction() {
    planner.aimAt(target(1, 300_000, 100_000));

    Round round = next().orElseThrow();

    assertThat(round.ends()).containsExactly(75_000, 25_000);
    assertThat(round.ranges()).allMatch(range -> range.to() - range.from() <= Feed.MAX_LINKS);
  }

  @Test
  void aReplayOfLinksWithSmallBundlesTakesTwoRounds() {
    var hosts = IntStream.range(0, 64).mapToObj(node -> new HomeAssignment.Host(node, 1)).toList();
    var homes = new HomeAssignment(hosts, List.of(), 2_000_000, 1_000_000);
    planner =
        new RoundPlanner(
            new RingEpochId(1, 1), RingCheckpoint.empty(64), homes, ReadPolicy.ALL_LINKS);
    planner.aimAt(target(1, hosts.stream().mapToLong(_ -> 2_000_000 / 64).toArray()));

    feedRound(0, 500_000);
    assertThat(planner.isAtRest()).isFalse();

    feedRound(0, 2_000_000);
    assertThat(planner.isAtRest()).isTrue();
  }

  @Test
  void aShardThatWasAddedIsFedFromItsStart() {
    planner.aimAt(target(1, 0, 0, 7));

    assertThat(next().orElseThrow().ranges()).containsExactly(new Range(2, 0, 7, 0, false));
  }

  @Test
  void aWatermarkWithoutNewLinksNeedsNoRound() {
    planner.aimAt(target(3, 0, 0));

    assertThat(planner.watermark()).isEqualTo(3);
    assertThat(next()).isEmpty();
  }

  @Test
  void neitherARoundNorAnErasEndComesBeforeTheLastWindow() {
    planner.aimAt(target(1, 200_000, 200_000));
    List<Range> ranges = next().orElseThrow().ranges();
    ranges.subList(1, ranges.size()).forEach(range -> end(range, 70_000, 0));

    assertThat(next()).isEmpty();
    assertThat(planner.endsEra(MANY_STAGES)).isFalse();
    assertThat(planner.take(MANY_STAGES).point().fed()).isZero();

    end(ranges.getFirst(), 0, 0);
    assertThat(planner.take(MANY_STAGES).sealsBefore()).isEqualTo(1);
  }

  @Test
  void theRingGetsNoBundleBeforeTheRoundHasEndedAndTheNewPointOnlyWithTheLast() {
    planner.aimAt(target(1, 10, 10));
    List<Range> ranges = next().orElseThrow().ranges();
    end(ranges.getFirst(), 0, 300_000);
    assertThat(planner.take(MANY_STAGES).bundles()).isEmpty();

    end(ranges.getLast(), 0, 400_000);
    RoundPlanner.Load first = planner.take(MANY_STAGES);
    assertThat(planner.heldRetired()).isZero();
    RoundPlanner.Load last = planner.take(MANY_STAGES);

    assertThat(first.bytes()).isEqualTo(300_000);
    assertThat(first.point().fed()).isZero();
    assertThat(last.bytes()).isEqualTo(400_000);
    assertThat(last.point().watermark()).isEqualTo(1);
  }

  @Test
  void aFullEraAsksForOneStageAndGoesOnByHalfWithoutIt() {
    planner.aimAt(target(1, 1_000_000, 0));
    feedRound(200_000, 0);
    assertThat(planner.takeStageRequest()).hasValue(1);
    assertThat(planner.endsEra(1)).isFalse();

    feedRound(100_000, 0);

    assertThat(planner.takeStageRequest()).isEmpty();
    assertThat(next()).isEmpty();
    assertThat(planner.waitsFor()).isEqualTo(RoundPlanner.Wait.ERA);
    assertThat(planner.take(2).sealsBefore()).isEqualTo(1);
    assertThat(next().orElseThrow().era()).isEqualTo(1);
  }

  @Test
  void noRoundBeginsWhileTheHomesAreFullOfUnretiredNames() {
    planner.aimAt(target(1, 1_000_000, 0));
    for (int era = 0; era < 3; era++) {
      feedRound(200_000, 0);
      planner.take(MANY_STAGES);
    }

    assertThat(next(ROOM, 0)).isEmpty();
    assertThat(next(ROOM, 1)).isPresent();
  }

  @Test
  void bundlesThatTheRingHasNotTakenHoldBackRoundsAndKeepTheirStages() {
    planner.aimAt(target(1, 1_000_000, 0));
    feedRound(0, 500);

    assertThat(next(500, 0)).isEmpty();
    assertThat(planner.waitsFor()).isEqualTo(RoundPlanner.Wait.RING);
    assertThat(planner.heldRetired()).isZero();

    assertThat(planner.take(MANY_STAGES).bytes()).isEqualTo(500);
    assertThat(planner.heldRetired()).isEqualTo(Integer.MAX_VALUE);
    assertThat(next(500, 0)).isPresent();
  }

  @Test
  void roundsAreThreeMillisecondsApartForEachRequestOfANode() {
    planner.aimAt(target(1, 10, 0));
    end(planner.nextRound(0, ROOM, true, 0, ATTEMPTS).orElseThrow().ranges().getFirst(), 0, 0);
    planner.aimAt(target(2, 20, 0));

    assertThat(planner.nextRound(5, ROOM, true, 0, ATTEMPTS)).isEmpty();
    assertThat(planner.nextRound(6, ROOM, true, 0, ATTEMPTS)).isPresent();
  }

  @Test
  void aLargeClustersViewRestsOnceItHasCaughtUp() {
    assertThat(restAfterARound(64, ReadPolicy.FEW_LINKS, 10, 100)).isEqualTo(700);
    assertThat(restAfterARound(64, ReadPolicy.FEW_LINKS, 10, 500)).isEqualTo(1_500);
    assertThat(restAfterARound(64, ReadPolicy.FEW_LINKS, 100_000_000, 100)).isZero();
    assertThat(restAfterARound(64, ReadPolicy.ALL_LINKS, 10, 100)).isZero();
    assertThat(restAfterARound(16, ReadPolicy.FEW_LINKS, 10, 100)).isZero();
  }

  @Test
  void anEarlyCheckpointComesOnceAndOnlyAfterCatchingUp() {
    planner = planner(ReadPolicy.ALL_LINKS_TO_A_CHECKPOINT);
    planner.aimAt(target(1, 200_000, 0));
    feedRound(0, 0);
    assertThat(planner.endsEra(MANY_STAGES)).isFalse();

    feedRound(0, 0);
    assertThat(planner.take(MANY_STAGES).sealsBefore()).isEqualTo(1);

    planner.aimAt(target(2, 200_010, 0));
    feedRound(0, 0);
    assertThat(planner.endsEra(MANY_STAGES)).isFalse();
  }

  @Test
  void aLargeRoundIsRepeatedAtHalfItsSizeAndLaterOnesGrowBack() {
    planner.aimAt(target(1, 1 << 19, 0));
    assertThat(next().orElseThrow().plannedSize()).isEqualTo(131_072);

    assertThat(IntStream.range(0, 6).mapToLong(_ -> planner.repeat(now, ATTEMPTS).plannedSize()))
        .containsExactly(65_536L, 32_768L, 16_384L, 8_192L, 8_192L, 8_192L);

    planner.homesEntered(now);
    planner.roundUnderWay().orElseThrow().ranges().forEach(range -> end(range, 0, 0));
    Round round = next().orElseThrow();
    assertThat(round.ranges().getFirst().from()).isEqualTo(8_192);
    assertThat(round.plannedSize()).isBetween(16_000L, 16_384L);
  }

  @Test
  void anEraEndsEarlyForAMoveUnlessItIsEmpty() {
    planner.endEraEarly();
    planner.aimAt(target(1, 10, 0));
    feedRound(0, 0);
    assertThat(planner.takeStageRequest()).isEmpty();

    planner.endEraEarly();
    assertThat(planner.takeStageRequest()).hasValue(1);
    assertThat(planner.take(MANY_STAGES).sealsBefore()).isEqualTo(1);

    planner.aimAt(target(2, 20, 0));
    feedRound(0, 0);
    assertThat(planner.endsEra(MANY_STAGES)).isFalse();
  }

  @Test
  void onlyARingThatAnswersAndIsNotFarBehindReadsLive() {
    assertThat(firstRead(ReadPolicy.ALL_LINKS, true, 4_000_000).live()).isTrue();
    assertThat(firstRead(ReadPolicy.ALL_LINKS, true, 4_000_001).live()).isFalse();
    assertThat(firstRead(ReadPolicy.ALL_LINKS, false, 10).live()).isFalse();
    assertThat(firstRead(ReadPolicy.FEW_LINKS, true, 10).live()).isFalse();
  }

  @Test
  void aSelectiveRingsLastWindowMayReadOnAndWhatItSkipsHardlyFillsTheEra() {
    planner = planner(ReadPolicy.FEW_LINKS);
    planner.aimAt(target(1, 4_000_000, 0));
    Round round = next().orElseThrow();
    Range last = round.ranges().getLast();
    assertThat(round.request(last, null).read().to()).isEqualTo(4_000_000);

    round.ranges().stream().filter(range -> !range.mayGoOn()).forEach(range -> end(range, 0, 0));
    planner.windowEnded(last, reply(4_000_000, 5, 0, 0), now);

    assertThat(planner.watermark()).isEqualTo(1);
    assertThat(planner.endsEra(MANY_STAGES)).isFalse();
  }

  @Test
  void aWindowThatComesBackTwiceOrBeyondItsEndStopsTheNode() {
    planner.aimAt(target(1, 10, 10));
    List<Range> ranges = next().orElseThrow().ranges();
    end(ranges.getFirst(), 0, 0);

    assertThatIllegalStateException().isThrownBy(() -> end(ranges.getFirst(), 0, 0));
    assertThatIllegalStateException()
        .isThrownBy(() -> planner.windowEnded(ranges.getLast(), reply(11, 11, 0, 0), now));
  }

  @Test
  void soDoesATargetThatComesTooEarlyOrLiesBehind() {
    planner.aimAt(target(1, 10, 10));
    assertThatIllegalStateException().isThrownBy(() -> planner.aimAt(target(2, 20, 20)));

    feedRound(0, 0);
    assertThatIllegalStateException().isThrownBy(() -> planner.aimAt(target(2, 20, 9)));
  }

  private long restAfterARound(int nodes, ReadPolicy policy, long links, long roundMillis) {
    var hosts = IntStream.range(0, nodes).mapToObj(id -> new HomeAssignment.Host(id, 1)).toList();
    var homes = new HomeAssignment(hosts, List.of(), 2_000_000, 1_000_000);
    planner = new RoundPlanner(new RingEpochId(1, 1), RingCheckpoint.empty(2), homes, policy);
    planner.aimAt(target(1, links, 0));
    List<Range> ranges = next().orElseThrow().ranges();
    now += roundMillis;
    ranges.forEach(range -> end(range, 0, 0));
    return Math.max(0, planner.pace().nextStartMillis() - now);
  }

  private static RoundPlanner planner(ReadPolicy policy) {
    return new RoundPlanner(new RingEpochId(1, 1), RingCheckpoint.empty(2), HOMES, policy);
  }

  private static Feed firstRead(ReadPolicy policy, boolean answersQuestions, long links) {
    RoundPlanner fresh = planner(policy);
    fresh.aimAt(target(1, links, 0));
    Round round = fresh.nextRound(0, ROOM, answersQuestions, 0, ATTEMPTS).orElseThrow();
    return round.request(round.ranges().getFirst(), null).read();
  }

  private static WatermarkResponse target(long watermark, long... positions) {
    int[] zeros = new int[positions.length];
    return new WatermarkResponse(watermark, watermark, positions, zeros, zeros, Role.SERVING, 0, 1);
  }

  private Optional<Round> next() {
    return next(ROOM, 0);
  }

  /** It comes late enough for any pace. */
  private Optional<Round> next(long freeBytes, int retired) {
    now += 1_000;
    return planner.nextRound(now, freeBytes, true, retired, ATTEMPTS);
  }

  /** Its first window brings all the names and bytes. */
  private void feedRound(int newNames, int bundleBytes) {
    List<Range> ranges = next().orElseThrow().ranges();
    end(ranges.getFirst(), newNames, bundleBytes);
    ranges.stream().skip(1).forEach(range -> end(range, 0, 0));
  }

  private void end(Range range, int newNames, int bundleBytes) {
    WindowResponse reply = reply(range.to(), range.to() - range.from(), newNames, bundleBytes);
    assertThat(planner.windowEnded(range, reply, now)).isEmpty();
  }

  /** The window sent four requests. */
  private static WindowResponse reply(long reached, long links, int newNames, int bundleBytes) {
    var steps = new WindowOutcome.StepMillis(0, 0, 0);
    var outcome =
        new WindowOutcome(
            false, new byte[bundleBytes], newNames, 0, 0, 4, false, 0, 0, steps, null, null);
    return new WindowResponse(reached, links, JobMatchCounts.NONE, outcome);
  }
}
