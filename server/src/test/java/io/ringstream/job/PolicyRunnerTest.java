package io.ringstream.job;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.api.Code;
import io.ringstream.api.Job;
import io.ringstream.api.Policy;
import io.ringstream.api.Refusal;
import io.ringstream.controller.client.ClusterClock;
import io.ringstream.controller.client.ControllerClient;
import io.ringstream.controller.protocol.ControllerMessages.ClusterTime;
import io.ringstream.controller.protocol.ControllerMessages.Jobs;
import io.ringstream.controller.protocol.ControllerMessages.ReadFinalWatermark;
import io.ringstream.controller.protocol.ControllerMessages.ReadResponse;
import io.ringstream.controller.protocol.ControllerMessages.ReportOverQuota;
import io.ringstream.controller.protocol.ControllerMessages.SubmitJob;
import io.ringstream.controller.protocol.ControllerMessages.Usage;
import io.ringstream.metadata.ClockJump;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.JobRecord;
import io.ringstream.metadata.JobSpec;
import io.ringstream.metadata.MetadataCache;
import io.ringstream.metadata.MetadataUpdate;
import io.ringstream.metadata.StoredHold;
import io.ringstream.metadata.StoredPolicy;
import io.ringstream.metadata.TestMetadata;
import io.ringstream.platform.config.Configs;
import io.ringstream.platform.config.NodeConfig;
import io.ringstream.platform.loop.LoopRpc;
import io.ringstream.platform.loop.ManualEventLoop;
import io.ringstream.platform.rpc.ManualRpc;
import io.ringstream.predicate.Formula;
import io.ringstream.service.Author;
import io.ringstream.shard.protocol.Arrivals;
import io.ringstream.shard.protocol.MatchTally;
import io.ringstream.shard.protocol.ShardMessages.CountMatches;
import io.ringstream.shard.protocol.ShardMessages.CountedMatches;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A full disk with 100 links, which arrived in the seconds -100 to -1, under a quota of 50. */
class PolicyRunnerTest {
  private static final long FAILED_AT_MILLIS = 2_000;
  private static final long NOW_MILLIS = 4_000;

  /** The node that took the policy has a clock that is behind. */
  private static final long SET_AT_MILLIS = 1_000;

  private static final String BORDER = Instant.ofEpochSecond(-50).toString();
  private static final Policy SCHEDULE = new Policy.Schedule("false", 2);

  private JobService service;
  private MetadataCache metadataCache;
  private Instant ownClock = Instant.ofEpochMilli(NOW_MILLIS);
  private boolean clocksAgree = true;
  private Usage usage = new Usage(9, 0.95, false, false, 0);
  private final ManualEventLoop loop = new ManualEventLoop();
  private final ManualRpc peers = new ManualRpc();
  @TempDir private Path data;

  @ParameterizedTest
  @ValueSource(doubles = {0, 0.5, 0.87, 1})
  void whatGoesIsTheSameHoweverFullTheDisksAre(double fill) {
    usage = new Usage(9, fill, fill == 1, false, 0);
    run(0, 0);

    assertThat(nextCut())
        .endsWith("(sender == \"office\" && received < timestamp(\"%s\"))".formatted(BORDER));
  }

  @Test
  void aSenderWithinItsQuotaLosesNothingAndIsNotRefusedOnAFullDisk() {
    PolicyRunner runner = run(withPolicy(new Policy.Aging(100, List.of(), 0), 0));
    countMatches();
    loop.runFor(2_000);

    assertThat(peers.waiting(SubmitJob.class)).isEmpty();
    assertThat(peers.waiting(ReportOverQuota.class)).isEmpty();
    assertThat(runner.warnings()).isEmpty();
  }

  @Test
  void aSenderThatNoCutCanTrimIsRefusedOnlyWhileADiskIsShortOfRoom() {
    PolicyRunner runner = run(withPolicy(0));
    reply(100, List.of(new Arrivals("flood", 4, 70, 0), new Arrivals("office", 4, 60, 0)));
    loop.runFor(1_000);
    assertThat(peers.waiting(ReportOverQuota.class).getFirst().senders()).containsExactly("flood");
    assertThat(runner.warnings()).singleElement().asString().contains("refused", "flood");

    usage = new Usage(9, 0.79, false, false, 0);
    loop.runFor(1_000);

    assertThat(runner.warnings()).isEmpty();
  }

  @Test
  void aFloodIsRefusedBeforeEveryLinkHasBeenCounted() {
    run(withPolicy(0));
    reply(70, List.of(new Arrivals("flood", 4, 70, 0)));
    loop.runFor(1_000);

    assertThat(peers.waiting(ReportOverQuota.class)).isNotEmpty();
  }

  @Test
  void theCountReadsEachPositionOnceAndTheNewestFirst() {
    run(withPolicy(0));
    var borders = new ArrayList<>(List.of(5_000_000L));
    while (!peers.waiting(ReadFinalWatermark.class).isEmpty()) {
      MatchTally window = replyInFull(9, 5_000_000, List.of());
      assertThat(window.to()).isEqualTo(borders.getLast());
      borders.add(window.from());
    }

    assertThat(borders).hasSize(4).endsWith(0L);
  }

  @Test
  void aFloodThatBeginsAfterACountIsRefusedBeforeTheNext() {
    run(withPolicy(new Policy.Aging(50, List.of(), 3), 0));
    reply(100, List.of(new Arrivals("office", 1, 50, 0)));

    for (int second = 1; second <= 2; second++) {
      assertThat(peers.waiting(ReportOverQuota.class)).isEmpty();
      usage = new Usage(9 + second, 0.95, false, false, 0);
      loop.runFor(1_000);
      var arrivals = List.of(new Arrivals("flood", 1, 40, 0), new Arrivals("office", 1, 20, 0));
      assertThat(replyInFull(9 + second, 100 + 60 * second, arrivals).from())
          .isEqualTo(40 + 60 * second);
    }
    loop.runFor(1_000);

    assertThat(peers.waiting(ReportOverQuota.class).getFirst().senders()).containsExactly("flood");
  }

  /** Answers one turn by reading all that was asked for, which it returns. */
  private MatchTally replyInFull(long watermark, long end, List<Arrivals> arrivals) {
    peers.reply(
        ReadFinalWatermark.class, _ -> true, new ReadResponse(watermark, new long[] {end}, 1));
    loop.runFor(0);
    MatchTally asked = peers.waiting(CountMatches.class).getFirst().earlier();
    var read = new MatchTally(asked.from(), asked.to(), asked.to(), 0, 0, 0);
    peers.reply(CountMatches.class, _ -> true, new CountedMatches(read, arrivals));
    loop.runFor(0);
    return asked;
  }

  @Test
  void theCutComesBeforeAnyRefusal() {
    run(0, 0);
    nextCut();
    loop.runFor(2_000);

    assertThat(peers.waiting(ReportOverQuota.class)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void linksThatACutWouldDropGetATokenRefusedOnlyAfterOneIsDone(boolean isDone) {
    run(0, 0);
    countMatches();
    JobRecord cut =
        isDone
            ? doneCut(5, NOW_MILLIS)
            : TestMetadata.failedAging(1, NOW_MILLIS).in(new JobRecord.Cancelled());
    ClusterMetadata before = metadataCache.metadata();
    metadataCache.adopt(MetadataUpdate.of(before.with(cut).withVersion(before.version() + 1), 0));
    peers.reply(SubmitJob.class, _ -> true, new Jobs(List.of(cut), 0, Map.of(), List.of()));
    loop.runFor(6_000);

    countMatches();
    loop.runFor(1_000);

    assertThat(peers.waiting(ReportOverQuota.class)).hasSize(isDone ? 1 : 0);
  }

  @Test
  void aLargerQuotaForAMisspelledTokenStopsTheCut() {
    PolicyRunner runner = run(withPolicy(withQuotaOf("ofice", 500), 0));
    countMatches();

    assertThat(peers.waiting(SubmitJob.class)).isEmpty();
    assertThat(runner.warnings()).singleElement().asString().contains("deletes nothing", "ofice");
  }

  @Test
  void aRevokedTokenThatHasLinksMayHaveALargerQuota() {
    run(withPolicy(withQuotaOf("office", 60), 0));

    assertThat(nextCut()).contains(Instant.ofEpochSecond(-60).toString());
  }

  @Test
  void aTokenThatHasGoneWithItsLinksSinceTheFirstCutStopsNothing() {
    run(withPolicy(withQuotaOf("stolen", 500), 0).with(doneCut(5, 0)));

    assertThat(nextCut()).contains(BORDER);
  }

  private static Policy withQuotaOf(String token, long links) {
    return new Policy.Aging(50, Map.of(token, links), List.of(), 0, Policy.Aging.DAILY_SECONDS);
  }

  @Test
  void quotasThatCannotFitTheDisksAreWarnedOf() {
    usage = new Usage(9, 0.1, false, false, 40);

    assertThat(run(withPolicy(0)).warnings())
        .singleElement()
        .asString()
        .contains("allow 50 links", "--max-links 40");
  }

  @Test
  void agingDecidesOnlyWhenEveryLinkHasBeenCounted() {
    run(0, 0);
    reply(20, arrivals("office", 20));
    assertThat(peers.waiting(SubmitJob.class)).isEmpty();

    reply(100, arrivals("flood", 80));

    assertThat(peers.waiting(SubmitJob.class).getFirst().spec().predicate())
        .contains("flood", BORDER)
        .doesNotContain("office");
  }

  @Test
  void theRetentionGoesByTheClustersTimeAndNotByThisNodesClock() {
    ownClock = ownClock.plus(Duration.ofDays(8));
    run(withPolicy(new Policy.Aging(50, List.of(), 3L), 0));

    assertThat(nextCut())
        .startsWith(
            "time < timestamp(\"%s\") && received < timestamp(\"%1$s\") &&"
                .formatted(Instant.ofEpochMilli(NOW_MILLIS - 3_000)));
  }

  @Test
  void aJumpOfTheClocksIsNoPartOfTheRetention() {
    run(
        withPolicy(new Policy.Aging(50, List.of(), 1L), 0)
            .withClockJumps(List.of(new ClockJump(1_500, 3_500, 2_000))));

    assertThat(nextCut())
        .startsWith("time < timestamp(\"%s\")".formatted(Instant.ofEpochMilli(1_000)));
  }

  @Test
  void aScheduleDoesNotWaitWhileAgingCounts() {
    StoredPolicy aging = withPolicy(0).retention().policies().get("aging");
    var schedule = new StoredPolicy(SCHEDULE, "desk", SET_AT_MILLIS, 0);
    run(TestMetadata.founding(1).withPolicies(Map.of("aging", aging, "schedule", schedule)));
    loop.runFor(1_500);

    assertThat(peers.waiting(ReadFinalWatermark.class)).hasSize(1);
    assertThat(peers.waiting(SubmitJob.class)).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({"0.79, false, 0", "0.8, false, 1", "0.6, true, 1"})
  void onlyALackOfRoomBringsACountOnTheDayOfACut(double fill, boolean refusesABatch, int counts) {
    usage = new Usage(9, fill, refusesABatch, false, 0);
    run(withPolicy(0).with(doneCut(5, 0)));

    assertThat(peers.waiting(ReadFinalWatermark.class)).hasSize(counts);
  }

  @Test
  void anAgingPolicyOfAnEarlierReleaseDeletesNothing() {
    var old =
        new StoredPolicy(new Policy.Aging(0, Map.of(), List.of(), 0L, 0, 0.8, 0.5), "desk", 0, 0);
    run(TestMetadata.founding(1).withPolicies(Map.of("aging", old)));

    assertThat(peers.waiting(ReadFinalWatermark.class)).isEmpty();
  }

  @Test
  void noEarlyCountBeginsWhileACutIsMakingRoom() {
    usage = new Usage(9, 0.95, false, true, 0);
    run(withPolicy(0).with(doneCut(5, 0)));
    loop.runFor(62_000);

    assertThat(peers.waiting(ReadFinalWatermark.class)).isEmpty();
  }

  @Test
  void aScheduleDoesNotWaitForOtherJobs() {
    var mute = new JobSpec(Job.Kind.MUTE, "m", "true", new Formula.Constant(true), null, "ann", 0);
    run(
        withPolicy(SCHEDULE, 0)
            .with(new JobRecord(1, mute, 1, new long[1], new JobRecord.Running())));

    assertThat(peers.waiting(SubmitJob.class)).hasSize(1);
  }

  @Test
  void aCutForWhichTheQueueHasNoRoomIsWarnedOf() {
    PolicyRunner runner = run(withPolicy(SCHEDULE, 0));

    peers.fail(SubmitJob.class, new Refusal(Code.BACKPRESSURE, "No room."));
    loop.runFor(0);

    assertThat(runner.warnings()).singleElement().asString().contains("No room.");
  }

  @Test
  void aCountThatKeepsFailingIsWarnedOf() {
    PolicyRunner runner = run(withPolicy(0));

    for (int second = 0; second <= 60; second++) {
      assertThat(runner.warnings()).isEmpty();
      peers.fail(ReadFinalWatermark.class, Refusal.unavailable("No replica can read it."));
      loop.runFor(1_000);
    }

    assertThat(runner.warnings()).singleElement().asString().contains("No replica can read it.");
  }

  @Test
  void aScheduleGoesOnOnePeriodAfterTheClockWasPutBack() {
    run(withPolicy(SCHEDULE, 0).with(doneCut(0, Duration.ofDays(2).toMillis())));
    loop.runFor(1_000);
    assertThat(peers.waiting(SubmitJob.class)).isEmpty();

    loop.runFor(1_000);
    assertThat(peers.waiting(SubmitJob.class)).hasSize(1);
  }

  @Test
  void withoutAMajorityOfClocksNoCutThatDependsOnTheTimeIsOrdered() {
    clocksAgree = false;
    run(withPolicy(SCHEDULE, 0));
    Author admin = Author.cluster("root");

    var timed = service.place(Job.Kind.CUT, "old", "time < now", null, admin);
    service.place(Job.Kind.CUT, "plain", "sensor == 'unknown'", null, admin);
    loop.runFor(0);

    assertThat(timed).isCompletedExceptionally();
    assertThat(peers.waiting(SubmitJob.class))
        .singleElement()
        .matches(cut -> cut.spec().id().equals("plain"));
  }

  /** It was ordered when there were 100 links, and is not purged. */
  private static JobRecord doneCut(long dropped, long atMillis) {
    return TestMetadata.failedAging(1, atMillis)
        .in(new JobRecord.Done(2, dropped, 100 - dropped, false));
  }

  @Test
  void aHoldThatNoLongerCompilesIsWarnedOf() {
    var holds =
        Map.of(
            "old", new StoredHold("src.frobnicate()", 0, "root", 0, List.of()),
            "sound", new StoredHold("src == 'a'", 0, "root", 0, List.of()));

    PolicyRunner runner = run(TestMetadata.founding(1).withHolds(holds));

    assertThat(runner.warnings()).singleElement().asString().contains("old keeps every link");
  }

  @Test
  void afterFourFailuresItGivesUp() {
    run(4, 0);

    assertThat(peers.waiting(ReadFinalWatermark.class)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void aPolicyThatIsSetAnewIsNotHeldToTheFailuresOfTheOldOne(int failures) {
    run(failures, failures);

    assertThat(nextCut()).contains(BORDER);
  }

  @Test
  void aCountThatFindsNothingStandsForADay() {
    usage = new Usage(9, 0.5, false, false, 0);
    run(0, 0);
    reply(100, arrivals("office", 50));

    loop.runFor(Duration.ofDays(1).toMillis() - 1_000);
    assertThat(peers.waiting(ReadFinalWatermark.class)).isEmpty();
    loop.runFor(2_000);
    assertThat(peers.waiting(ReadFinalWatermark.class)).hasSize(1);
  }

  private void run(int failures, int beforeThePolicy) {
    ClusterMetadata metadata = withPolicy(beforeThePolicy);
    for (int number = 1; number <= failures; number++) {
      metadata = metadata.with(TestMetadata.failedAging(number, FAILED_AT_MILLIS));
    }
    run(metadata);
  }

  private static ClusterMetadata withPolicy(int jobsBefore) {
    return withPolicy(new Policy.Aging(50, List.of(), 0L), jobsBefore);
  }

  private static ClusterMetadata withPolicy(Policy rule, int jobsBefore) {
    var policy = new StoredPolicy(rule, "desk", SET_AT_MILLIS, jobsBefore);
    return TestMetadata.founding(1).withPolicies(Map.of("aging", policy));
  }

  private PolicyRunner run(ClusterMetadata metadata) {
    metadataCache = TestMetadata.metadataCache(data, metadata);
    NodeConfig config =
        Configs.of("c", 0, TestMetadata.members(1), data, Duration.ZERO, Duration.ZERO);
    var endpoint = new LoopRpc(peers, loop);
    var control = new ControllerClient(config, endpoint, metadataCache);
    var calendar = new ClusterClock(InstantSource.fixed(ownClock), () -> 0);
    calendar.adopt(new ClusterTime(NOW_MILLIS, clocksAgree));
    service = new JobService(endpoint, loop, metadataCache, control, calendar);
    var runner =
        new PolicyRunner(
            loop,
            metadataCache,
            service,
            () -> completedFuture(usage),
            calendar,
            () -> true,
            _ -> false);
    loop.runFor(0);
    return runner;
  }

  private String nextCut() {
    countMatches();
    return peers.waiting(SubmitJob.class).getFirst().spec().predicate();
  }

  private void countMatches() {
    reply(100, arrivals("office", 100));
  }

  private static List<Arrivals> arrivals(String sender, int links) {
    return LongStream.rangeClosed(1, links)
        .mapToObj(ago -> new Arrivals(sender, -ago, 1, 1))
        .toList();
  }

  /** Answers one turn of the count. */
  private void reply(long positionsRead, List<Arrivals> arrivals) {
    var found =
        new CountedMatches(new MatchTally(0, 100, positionsRead, positionsRead, 0, 0), arrivals);
    peers.reply(ReadFinalWatermark.class, _ -> true, new ReadResponse(9, new long[] {100}, 1));
    loop.runFor(0);
    peers.reply(CountMatches.class, _ -> true, found);
    loop.runFor(0);
  }
}
