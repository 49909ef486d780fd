package io.ringstream.job;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import io.ringstream.api.Link;
import io.ringstream.api.Policy;
import io.ringstream.controller.client.ClusterClock;
import io.ringstream.controller.client.ControllerClient;
import io.ringstream.controller.protocol.ControllerMessages.ClusterTime;
import io.ringstream.controller.protocol.ControllerMessages.ReadFinalWatermark;
import io.ringstream.controller.protocol.ControllerMessages.ReadResponse;
import io.ringstream.controller.protocol.ControllerMessages.SubmitJob;
import io.ringstream.controller.protocol.ControllerMessages.Usage;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.MetadataCache;
import io.ringstream.metadata.StoredPolicy;
import io.ringstream.metadata.TestMetadata;
import io.ringstream.model.Chunk;
import io.ringstream.model.Chunks;
import io.ringstream.platform.codec.CborCodec;
import io.ringstream.platform.config.Configs;
import io.ringstream.platform.config.NodeConfig;
import io.ringstream.platform.loop.LoopRpc;
import io.ringstream.platform.loop.ManualEventLoop;
import io.ringstream.platform.rpc.ManualRpc;
import io.ringstream.predicate.Formula;
import io.ringstream.predicate.eval.LinkPredicate;
import io.ringstream.shard.protocol.ShardMessages.CountMatches;
import io.ringstream.shard.protocol.ShardMessages.CountedMatches;
import io.ringstream.shard.read.ArrivalSampler;
import io.ringstream.shard.store.PositionRange;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * A disk that is too full, under an aging policy that keeps half and has the default minimum age.
 */
class MinimumAgeTest {
  private static final Instant NOW = Instant.parse("2026-05-05T05:05:05Z");

  private final List<Link> stored = new ArrayList<>();
  private ManualRpc peers;
  private Predicate<Link> cut = _ -> false;
  private long minAgeSeconds = Policy.Aging.DEFAULT_MIN_AGE_SECONDS;
  @TempDir private Path data;

  @Test
  void aCutSparesLinksThatAreRecentByEitherTime() {
    // The history came at so high a rate that the young links are no flood.
    IntStream.range(0, 4).forEach(_ -> store(100, "history", 8, 8));
    store(10, "this week", 6, 6);
    store(410, "backdated", 30, 0);
    store(10, "postdated", 1, 9);

    run();

    Formula drop = peers.waiting(SubmitJob.class).getFirst().spec().formula();
    assertThat(matching(drop)).hasSize(400).allMatch(link -> link.sensor().equals("history"));
  }

  @Test
  void whereAFloodLeavesTooLittleToDropNothingIsDroppedAndItWarns() {
    store(100, "history", 20, 20);
    store(3_000, "flood", 30, 0);

    PolicyRunner runner = run();

    assertThat(peers.waiting(SubmitJob.class)).isEmpty();
    assertThat(runner.warnings()).singleElement().asString().contains("100 of 3,100 links");
  }

  @ParameterizedTest
  @ValueSource(ints = {100, 400, 1_200})
  void aFloodCostsNoneOfTheHistory(int flood) {
    IntStream.range(0, 25).forEach(day -> store(5, "history", day, day));
    store(flood, "flood", 0, 0);

    PolicyRunner runner = run();

    assertThat(peers.waiting(SubmitJob.class)).isEmpty();
    assertThat(runner.warnings()).singleElement().asString().contains("look for a flood");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 400})
  void aStreamThatARegularCutThinsAfterAWeekIsNoFlood(int scale) {
    IntStream.range(0, 30).forEach(day -> store(25 * scale, "history", day, day));
    cut = link -> link.time().isBefore(NOW.minus(Duration.ofDays(7))) && isNoise(link);

    run();

    assertThat(peers.waiting(SubmitJob.class)).hasSize(1);
  }

  @Test
  void aFloodAfterACutOfNoiseCostsNoneOfTheHistory() {
    IntStream.range(1, 30).forEach(day -> store(500, "history", day, day));
    store(3_000, "flood", 0, 0);
    cut = link -> link.sensor().equals("history") && isNoise(link);

    assertThat(run().warnings()).singleElement().asString().contains("look for a flood");
  }

  @Test
  void aFloodThatWasCutNeitherStopsAgingNorHidesTheNext() {
    IntStream.range(0, 30).forEach(day -> store(100, "history", day, day));
    store(9_000, "first", 12, 12);
    cut = link -> link.sensor().equals("first");
    assertThat(run().warnings()).isEmpty();

    store(3_000, "second", 8, 8);

    assertThat(run().warnings()).singleElement().asString().contains("look for a flood");
  }

  @Test
  void aFloodThatIsOlderThanAllHistoryGoesFirst() {
    store(600, "flood", 31, 31);
    IntStream.range(0, 30).forEach(day -> store(5, "history", day, day));

    run();

    assertThat(matching(peers.waiting(SubmitJob.class).getFirst().spec().formula()))
        .allMatch(link -> link.sensor().equals("flood"));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6})
  void neitherWeekendsNorASensorWhoseClockIsYearsBehindMakeAFlood(int weekday) {
    for (int day = 0; day < 21; day++) {
      int links = (day + weekday) % 7 < 2 ? 20 : 200;
      store(links, "history", day, day);
      store(links / 10, "behind", 9_000 + day, day);
    }

    assertThat(run().warnings()).isEmpty();
  }

  @Test
  void aGapInTheHistoryMakesNoFlood() {
    assertNoFloodAfter(1, 30);
  }

  @Test
  void norDoesAnOutageOfTenDays() {
    assertNoFloodAfter(5, 10);
  }

  @Test
  void norDoesADayThatWasHeldForAYear() {
    assertNoFloodAfter(1, 365);
  }

  @Test
  @ExpectedToFail("Two long outages look like a rhythm, and the stream after them like a flood")
  void norDoTwoOutages() {
    store(100, "history", 80, 80);

    assertNoFloodAfter(1, 30);
  }

  @Test
  @ExpectedToFail("A restore closes the gaps in the positions, so thinned links look like a lull")
  void norDoesARestoreOfAStreamThatARegularCutThins() {
    IntStream.range(0, 30).forEach(day -> store(day < 7 ? 500 : 100, "history", day, day));

    assertThat(run().warnings()).isEmpty();
  }

  @Test
  @ExpectedToFail("After a restore, a few spared links look like a history before a huge flood")
  void norDoesARestoreOfTheFewLinksThatCutsHadSpared() {
    IntStream.range(30, 60).forEach(day -> store(1, "spared", day, day));
    IntStream.range(0, 30).forEach(day -> store(300, "history", day, day));

    assertThat(run().warnings()).isEmpty();
  }

  @Test
  @ExpectedToFail("Real traffic that triples looks like a flood")
  void norDoesAStreamThatTriples() {
    IntStream.range(0, 30).forEach(day -> store(day < 10 ? 300 : 100, "history", day, day));

    assertThat(run().warnings()).isEmpty();
  }

  @Test
  @ExpectedToFail("A backlog that comes after newer links looks like a flood")
  void norDoesABacklogThatComesAfterNewerLinks() {
    IntStream.range(20, 40).forEach(day -> store(100, "history", day, day));
    store(100, "history", 1, 1);
    IntStream.range(2, 20).forEach(day -> store(100, "backlog", day, 0));

    assertThat(run().warnings()).isEmpty();
  }

  private void assertNoFloodAfter(int daysBefore, int gapDays) {
    IntStream.range(0, daysBefore)
        .map(day -> 20 + gapDays + day)
        .forEach(day -> store(100, "history", day, day));
    IntStream.range(0, 20).forEach(day -> store(100, "history", day, day));

    assertThat(run().warnings()).isEmpty();
  }

  @Test
  void aHistoryThatCameInWeeklyRunsHidesNoFlood() {
    IntStream.rangeClosed(1, 10)
        .forEach(week -> store(100, "history", 13 + 7 * week, 13 + 7 * week));
    IntStream.range(9, 14).forEach(day -> store(1_000, "flood", day, day));

    assertThat(run().warnings()).singleElement().asString().contains("look for a flood");
  }

  @Test
  void norDoTwoRunsJustBeforeIt() {
    store(1_000, "history", 27, 27);
    store(1_000, "history", 20, 20);
    IntStream.range(10, 20).forEach(day -> store(2_500, "flood", day, day));

    assertThat(run().warnings()).singleElement().asString().contains("look for a flood");
  }

  @Test
  void aShortFloodAfterALongHistoryIsOneToo() {
    IntStream.range(10, 375).forEach(day -> store(10, "history", day, day));
    store(1_100, "flood", 9, 9);

    assertThat(run().warnings()).singleElement().asString().contains("look for a flood");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norDoesTheSpeedAtWhichOneImportCame(boolean isThinned) {
    store(10_000, "history", 20, 20);
    store(30_000, "flood", 0, 0);
    cut = link -> isThinned && link.sensor().equals("history") && isNoise(link);

    assertThat(run().warnings()).singleElement().asString().contains("look for a flood");
  }

  @Test
  void norCanAYoungFloodPassForABacklogThatIsLongerThanTheHistory() {
    store(1_000, "history", 20, 20);
    IntStream.range(0, 20).forEach(day -> store(500, "flood", day, 0));

    assertThat(run().warnings()).singleElement().asString().contains("more than the earlier rate");
  }

  @Test
  void norForOneThatLiesOnTopOfLinksThatCameOnTime() {
    minAgeSeconds = Duration.ofDays(20).toSeconds();
    IntStream.range(0, 40).forEach(day -> store(100, "history", day, day));
    IntStream.range(0, 20).forEach(day -> store(100, "flood", day, 0));

    assertThat(run().warnings()).singleElement().asString().contains("more than the earlier rate");
  }

  @Test
  void oneImportAndAPauseHideNoFlood() {
    store(500, "history", 25, 25);
    IntStream.range(9, 17).forEach(day -> store(1_000, "flood", day, day));

    assertThat(run().warnings()).singleElement().asString().contains("look for a flood");
  }

  @Test
  void aFloodAfterAShortHistoryStaysOneAsTimePasses() {
    IntStream.range(0, 20).forEach(day -> store(100, "history", day, day));
    store(5_000, "flood", 17, 17);

    assertThat(run().warnings()).singleElement().asString().contains("look for a flood");
  }

  @Test
  void aSteadyStreamIsNoFlood() {
    IntStream.range(0, 30).forEach(day -> store(5, "history", day, day));

    run();

    assertThat(matching(peers.waiting(SubmitJob.class).getFirst().spec().formula())).hasSize(75);
  }

  @ParameterizedTest
  @CsvSource({"604800, 1200", "604800, 125", "0, 1200", "0, 125"})
  void aFloodThatIsPastTheMinimumAgeCostsNoneOfTheHistoryEither(long minAge, int flood) {
    minAgeSeconds = minAge;
    IntStream.range(9, 34).forEach(day -> store(5, "history", day, day));
    store(flood, "flood", 8, 8);

    run();

    assertThat(peers.waiting(SubmitJob.class))
        .flatMap(cut -> matching(cut.spec().formula()))
        .filteredOn(link -> link.sensor().equals("history"))
        .isEmpty();
  }

  @Test
  void norDoesOneThatIsBackdatedOverTheWholeHistory() {
    IntStream.range(9, 34).forEach(day -> store(5, "history", day, day));
    IntStream.range(9, 34).forEach(day -> store(50, "flood", day, 8));

    assertThat(run().warnings()).isNotEmpty();
  }

  @Test
  void norDoesOneThatIsOverAHundredTimesAsLarge() {
    IntStream.range(9, 34).forEach(day -> store(1, "history", day, day));
    store(5_000, "flood", 8, 8);

    assertThat(run().warnings()).isNotEmpty();
  }

  @Test
  void norDoesOneThatIsBackdatedOverAnImport() {
    IntStream.range(20, 45).forEach(day -> store(5, "history", day, 9));
    IntStream.range(20, 45).forEach(day -> store(50, "flood", day, 8));

    assertThat(run().warnings()).singleElement().asString().contains("dated into the history");
  }

  @Test
  @ExpectedToFail(
      "A flood that comes with an import, and is dated like it, passes for a part of it")
  void norDoesOneThatComesOnTheDayOfThatImport() {
    IntStream.range(20, 45).forEach(day -> store(5, "history", day, 9));
    IntStream.range(20, 45).forEach(day -> store(50, "flood", day, 9));

    assertThat(run().warnings()).isNotEmpty();
  }

  @Test
  @ExpectedToFail("The sample has too few links of a small import to show which days it has")
  void norDoesOneThatDwarfsThatImport() {
    IntStream.range(20, 45).forEach(day -> store(5, "history", day, 9));
    IntStream.range(20, 45).forEach(day -> store(2_000, "flood", day, 8));

    assertThat(run().warnings()).isNotEmpty();
  }

  @Test
  void aLaterImportOfTheSameSizeIsNoFlood() {
    IntStream.range(20, 45).forEach(day -> store(50, "history", day, 9));
    IntStream.range(20, 45).forEach(day -> store(50, "second sensor", day, 8));

    assertThat(run().warnings()).isEmpty();
  }

  @Test
  @ExpectedToFail("A larger import of days that are already stored looks like a backdated flood")
  void norIsOneOfTwiceTheSize() {
    IntStream.range(20, 45).forEach(day -> store(50, "history", day, 9));
    IntStream.range(20, 45).forEach(day -> store(100, "second sensor", day, 8));

    assertThat(run().warnings()).isEmpty();
  }

  @Test
  @ExpectedToFail("A flood of under half the earlier rate passes for history, and displaces it")
  void aSlowFloodCostsNoneOfTheHistory() {
    IntStream.range(0, 40).forEach(day -> store(100, "history", day, day));
    Set<Link> dueAnyway = Set.copyOf(droppedByAging());
    IntStream.range(0, 20).forEach(day -> store(45, "flood", day, day));

    assertThat(droppedByAging())
        .filteredOn(link -> link.sensor().equals("history") && !dueAnyway.contains(link))
        .isEmpty();
  }

  @Test
  @ExpectedToFail("Aging cannot thin links that share one time, so the disk fills")
  void linksThatShareOneTimeAreThinned() {
    Instant time = NOW.minus(Duration.ofDays(30));
    for (int i = 0; i < 1_000; i++) {
      stored.add(new Link("a", "b" + i, time, "import", List.of(), "", "token", time));
    }

    PolicyRunner runner = run();

    assertThat(peers.waiting(SubmitJob.class)).as("cuts, beside %s", runner.warnings()).hasSize(1);
  }

  @Test
  void aPolicyThatVersion01StoredGetsTheDefault() {
    byte[] old =
        CborCodec.encode(
            List.of("Aging", Map.of("threshold", 0.8, "keep", 0.5, "exceptTags", List.of())));

    assertThat(CborCodec.decode(old, Policy.class))
        .isEqualTo(new Policy.Aging(0.8, 0.5, List.of(), 604_800L));
  }

  private void store(int links, String sensor, int daysOld, int daysSinceArrival) {
    for (int i = 0; i < links; i++) {
      Instant time = NOW.minus(Duration.ofDays(daysOld)).minusSeconds(i);
      Instant received = NOW.minus(Duration.ofDays(daysSinceArrival));
      stored.add(new Link("a", "b" + i, time, sensor, List.of(), "", "token", received));
    }
  }

  private List<Link> droppedByAging() {
    run();
    return peers.waiting(SubmitJob.class).stream()
        .flatMap(job -> matching(job.spec().formula()).stream())
        .toList();
  }

  private static boolean isNoise(Link link) {
    return Integer.parseInt(link.dst().substring(1)) % 5 != 0;
  }

  private List<Link> matching(Formula formula) {
    LinkPredicate predicate = LinkPredicate.of(formula);
    return Lists.partition(stored, Chunk.MAX_LINKS).stream()
        .flatMap(some -> predicate.matches(Chunks.of(some)).stream().mapToObj(some::get))
        .filter(cut.negate())
        .toList();
  }

  private CountedMatches count(Formula formula) {
    Set<Link> matching = Set.copyOf(matching(formula));
    var sampler = new ArrivalSampler();
    for (int position = 0; position < stored.size(); position++) {
      Link link = stored.get(position);
      if (!cut.test(link)) {
        sampler.offer(
            position,
            link.time().toEpochMilli(),
            link.received().toEpochMilli(),
            matching.contains(link));
      }
    }
    long[] times =
        matching(formula).stream().mapToLong(link -> link.time().toEpochMilli()).toArray();
    return new CountedMatches(
        times.length,
        stored.stream().filter(cut.negate()).count() - times.length,
        0,
        true,
        times,
        1,
        sampler.result(List.of(new PositionRange(0, stored.size()))),
        sampler.lastOfEachDay());
  }

  /** Starts the policy, and answers its survey from the stored links. */
  private PolicyRunner run() {
    var loop = new ManualEventLoop();
    peers = new ManualRpc();
    stored.sort(Comparator.comparing(Link::received));
    var policy =
        new StoredPolicy(new Policy.Aging(0.8, 0.5, List.of(), minAgeSeconds), "desk", 0, 0);
    ClusterMetadata metadata = TestMetadata.founding(1).withPolicies(Map.of("aging", policy));
    MetadataCache metadataCache = TestMetadata.metadataCache(data, metadata);
    NodeConfig config =
        Configs.of("c", 0, TestMetadata.members(1), data, Duration.ZERO, Duration.ZERO);
    var endpoint = new LoopRpc(peers, loop);
    // This node's own clock is wrong by more than the minimum age.
    var calendar = new ClusterClock(InstantSource.fixed(NOW.plus(Duration.ofDays(8))), () -> 0);
    calendar.adopt(new ClusterTime(NOW.toEpochMilli(), true));
    var service =
        new JobService(
            endpoint,
            loop,
            metadataCache,
            new ControllerClient(config, endpoint, metadataCache),
            calendar);
    var runner =
        new PolicyRunner(
            loop,
            metadataCache,
            service,
            () -> completedFuture(fullDisk()),
            calendar,
            () -> true,
            _ -> false);
    loop.runFor(0);
    peers.reply(
        ReadFinalWatermark.class, _ -> true, new ReadResponse(9, new long[] {stored.size()}, 1));
    loop.runFor(0);
    peers.reply(
        CountMatches.class,
        _ -> true,
        count(peers.waiting(CountMatches.class).getFirst().formula()));
    loop.runFor(0);
    return runner;
  }

  private Usage fullDisk() {
    return new Usage(9, stored.size(), stored.size(), 0.95, false, false);
  }
}
