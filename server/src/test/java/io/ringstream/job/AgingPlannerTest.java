package io.ringstream.job;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import com.google.common.collect.Lists;
import io.ringstream.KnownBug;
import io.ringstream.api.Link;
import io.ringstream.api.Policy;
import io.ringstream.api.Refusal;
import io.ringstream.metadata.ClockJumps;
import io.ringstream.metadata.JobRecord;
import io.ringstream.metadata.JobSpec;
import io.ringstream.metadata.TestMetadata;
import io.ringstream.model.Chunk;
import io.ringstream.model.Chunks;
import io.ringstream.predicate.Formula;
import io.ringstream.predicate.compile.PredicateCompiler;
import io.ringstream.predicate.eval.LinkPredicate;
import io.ringstream.shard.read.SenderCounter;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Counts real links, plans a cut that keeps half with a retention of a week, and applies it. */
class AgingPlannerTest {
  private static final Instant NOW = Instant.parse("2026-03-01T12:00:00Z");
  private static final Policy.Aging POLICY =
      new Policy.Aging(0.8, 0.5, List.of(), Duration.ofDays(7).toSeconds());

  private final List<JobRecord> cuts = new ArrayList<>();
  private List<Link> stored = new ArrayList<>();
  private Instant now = NOW;
  private long saved;
  private long sampleEvery = 1;

  @Test
  void aLinkStaysUntilBothItsTimeAndItsArrivalArePastTheRetention() {
    store(100, "office", 20, 20);
    store(450, "office", 30, 6);
    store(450, "office", 6, 30);

    assertThat(age()).isEqualTo(Map.of("office", 900L));
    assertThat(stored).noneMatch(link -> link.received().equals(daysAgo(20)));
  }

  @ParameterizedTest
  @CsvSource({"50, 20, 9", "2000, 20, 8", "50, 8, 8", "50, 100, 8", "15, 20, 9"})
  void aFloodCostsAQuietTokenNothingHoweverItIsDated(int perDay, int newestDay, int arrivalDay) {
    IntStream.range(20, 45).forEach(day -> store(5, "office", day, 9));
    IntStream.range(0, 25).forEach(day -> store(perDay, "flood", newestDay + day, arrivalDay));

    assertThat(age()).containsEntry("office", 125L);
    assertThat(stored).hasSize((int) Math.ceilDiv(saved, 2));
  }

  @Test
  void aFloodWithinTheRetentionIsNamedAndNothingGoes() {
    store(1_000, "office", 20, 20);
    store(5_000, "flood", 30, 0);

    assertThatThrownBy(this::age)
        .hasMessageContaining("\"flood\", has 5,000 links, of which 0 are past the retention");
  }

  @Test
  void whatOneTokenCannotGiveUpIsNotTakenFromAnotherByTheNextCutEither() {
    store(5_000, "office", 20, 20);
    store(5_000, "young", 0, 20);

    assertThat(age()).isEqualTo(Map.of("office", 2_500L, "young", 5_000L));

    assertThat(planner().mayFollow()).isTrue();
    assertThatThrownBy(this::age).hasMessageContaining("only about 0 of 7,500 links may go");
  }

  @Test
  void aTokenThatIsLargerThanAFloodLosesNothingForIt() {
    IntStream.range(8, 48).forEach(day -> store(100, "office", day, day));
    IntStream.range(8, 28).forEach(day -> store(100, "flood", day, day));

    assertThat(age()).isEqualTo(Map.of("office", 4_000L, "flood", 1_500L));
    assertThatThrownBy(this::age).hasMessageContainingAll("may be a flood", "\"flood\"");
  }

  @ParameterizedTest
  @CsvSource({"1, 5000", "1, 1200", "4, 500"})
  void aFloodWithinTheRetentionCostsNobodyALink(int tokens, int each) {
    IntStream.range(0, 50).forEach(day -> store(100, "office", day, day));
    IntStream.range(0, tokens).forEach(token -> store(each, "flood-" + token, 3, 3));

    assertThatThrownBy(this::age).hasMessageContainingAll("may be a flood", "\"flood-0\"");
  }

  @Test
  void aFewHugeLinksAreAFloodToo() {
    store(100, "flood", 0, 0);
    stored.replaceAll(
        link ->
            link.withTags(
                List.of("x".repeat(128), "y".repeat(128), link.time().toString().repeat(5))));
    IntStream.range(0, 50).forEach(day -> store(100, "office", day, day));

    assertThatThrownBy(this::age).hasMessageContainingAll("may be a flood", "\"flood\"");
  }

  @Test
  void aFloodOnTheBusiestTokenCostsTheNextOneNothing() {
    IntStream.range(0, 50).forEach(day -> store(60, "office", day, day));
    IntStream.range(0, 50).forEach(day -> store(130, "datacenter", day, day));
    store(2_500, "datacenter", 1, 1);

    assertThat(age()).containsEntry("office", 3_000L).containsEntry("datacenter", 3_410L);
    assertThat(planner().mayFollow()).isFalse();
  }

  @Test
  void aFloodThatOutlastsACutAndTheRetentionStillCostsOthersNothing() {
    IntStream.range(20, 60).forEach(day -> store(100, "office", day, day));
    store(2_000, "flood", 10, 10);
    age();
    now = NOW.plus(Duration.ofDays(20));
    store(2_000, "flood", 10, 10);

    assertThat(age()).containsEntry("office", 4_000L);
  }

  @Test
  void aFloodThatCameFirstCostsOthersNothing() {
    store(4_000, "flood", 50, 50);
    IntStream.range(8, 48).forEach(day -> store(100, "office", day, day));

    Map<String, Long> left = age();

    assertThat(left).containsEntry("office", 4_000L);
  }

  @ParameterizedTest
  @ValueSource(ints = {40, 90})
  void aPastImportNeitherStopsItNorTakesFromTheOthersShare(int day) {
    IntStream.range(0, 85).forEach(it -> store(100, "office", it, it));
    store(1_500, "import", 200, day);

    assertThat(age()).isEqualTo(Map.of("office", 5_000L, "import", 1_500L));
  }

  @Test
  void aTokenThatTakesAnothersPlaceIsNoFloodInAClusterThatFillsWithinDays() {
    for (int minute = 0; minute < 4_000; minute++) {
      Instant at = daysAgo(11).plusSeconds(60 * minute);
      add(minute < 3_400 ? "old" : "new", at, at);
    }

    assertThat(age()).isEqualTo(Map.of("old", 1_400L, "new", 600L));
  }

  @Test
  void aFloodThatFollowsAnImportAtItsPaceTakesNobodysPlace() {
    for (int minute = 0; minute < 4_000; minute++) {
      Instant at = daysAgo(11).plusSeconds(60 * minute);
      add(minute < 3_400 ? "import" : "flood", at.minus(Duration.ofDays(30)), at);
    }

    assertThatThrownBy(this::age).hasMessageContainingAll("may be a flood", "\"flood\"");
  }

  @Test
  @ExpectedToFail(
      value = "A slow flood that has outlasted a cut and the retention passes for ordinary traffic",
      withExceptions = KnownBug.class)
  void aFloodThatGoesOnForMonthsCostsOthersNothing() {
    IntStream.range(0, 60).forEach(day -> store(50, "office", day, day));
    IntStream.range(0, 20).forEach(day -> store(150, "flood", day, day));
    assertThat(age()).containsEntry("office", 3_000L);
    now = NOW.plus(Duration.ofDays(10));
    IntStream.range(0, 10).forEach(day -> store(50, "office", day, day));
    IntStream.range(0, 10).forEach(day -> store(150, "flood", day, day));

    Map<String, Long> left = age();

    KnownBug.showsIn(() -> assertThat(left).containsEntry("office", 3_500L));
  }

  @Test
  @ExpectedToFail(
      value = "A large import within the retention has the same links as a flood",
      withExceptions = KnownBug.class)
  void aRecentImportDoesNotStopIt() {
    IntStream.range(0, 85).forEach(day -> store(100, "office", day, day));
    store(1_500, "import", 200, 3);

    KnownBug.showsAs(Refusal.class, this::age);

    assertThat(stored.size()).isLessThan(7_000);
  }

  @Test
  void aWeeklyExportIsNoFlood() {
    IntStream.range(8, 36).forEach(day -> store(200, "office", day, day));
    IntStream.of(8, 15, 22, 29).forEach(day -> store(500, "export", day, day));

    assertThat(age()).isEqualTo(Map.of("office", 1_900L, "export", 1_900L));
  }

  @Test
  void oneFloodOfASenderWhoseShareWobblesIsNoHabit() {
    IntStream.range(8, 15).forEach(day -> store(1_100, "office", day, day));
    IntStream.range(8, 15).forEach(day -> store(day % 2 == 0 ? 250 : 20, "branch", day, day));
    store(1_500, "branch", 0, 0);

    assertThatThrownBy(this::age).hasMessageContainingAll("may be a flood", "\"branch\"");
  }

  @Test
  void aSteadySendersRegularExportsAreNoFlood() {
    IntStream.range(8, 36).forEach(day -> store(200, "office", day, day));
    IntStream.range(8, 36).forEach(day -> store(day % 7 == 1 ? 635 : 35, "branch", day, day));

    assertThat(age().get("office")).isLessThan(2_500);
  }

  @Test
  void aRetiredTokensLinksGoInLaterCutsToo() {
    IntStream.range(0, 80).forEach(day -> store(100, "old", day, day));
    age();
    now = NOW.plus(Duration.ofDays(20));
    IntStream.range(0, 20).forEach(day -> store(100, "new", day, day));

    assertThat(age()).isEqualTo(Map.of("old", 1_500L, "new", 1_500L));
  }

  @Test
  void aLongTagOnSomeLinksDoesNotMakeTheirSenderAFlood() {
    IntStream.range(10, 16).forEach(day -> store(100, "office", day, 10));
    stored.replaceAll(link -> link.withTags(List.of("x".repeat(128))));
    IntStream.range(10, 40).forEach(day -> store(100, "office", day, day));
    IntStream.range(10, 40).forEach(day -> store(day == 10 ? 700 : 100, "branch", day, day));
    store(4_000, "flood", 9, 9);

    assertThat(age()).containsEntry("office", 3_600L);
  }

  @Test
  void aTokenThatTakesAnothersPlaceIsNoFlood() {
    IntStream.range(20, 60).forEach(day -> store(100, "old", day, day));
    IntStream.range(0, 20).forEach(day -> store(100, "new", day, day));

    assertThat(age()).isEqualTo(Map.of("old", 1_500L, "new", 1_500L));
  }

  @Test
  void steadyTrafficAndANewSiteNeverStopIt() {
    for (int day = 0; day < 400; day++) {
      now = now.plus(Duration.ofDays(1));
      store(5, "branch", 0, 0);
      store(30, "office", 0, 0);
      store(day % 7 < 5 ? 65 : 30, "datacenter", 0, 0);
      store(day < 150 ? 0 : 30, "new-site", 0, 0);
      if (stored.size() >= 6_000) {
        age();
        assertThat(stored.size()).isBetween(3_000, 3_300);
      }
    }
    assertThat(cuts).hasSizeGreaterThan(10);
  }

  @Test
  void withinOneTokenAFloodAndRealGrowthBothDisplaceItsOldestLinks() {
    IntStream.range(10, 30).forEach(day -> store(100, "office", day, day));
    IntStream.range(0, 10).forEach(day -> store(400, "office", day, day));

    assertThat(age()).isEqualTo(Map.of("office", 3_000L));
    assertThat(stored).allMatch(link -> link.time().isAfter(daysAgo(8)));
  }

  @Test
  void neitherOutagesNorAThinnedHistoryNorALateImportStopIt() {
    IntStream.range(100, 130).forEach(day -> store(1, "office", day, day));
    store(100, "office", 80, 80);
    store(100, "office", 50, 50);
    IntStream.range(0, 20).forEach(day -> store(100, "office", day, day));
    IntStream.range(9, 20).forEach(day -> store(400, "office", day, 8));

    assertThat(age()).isEqualTo(Map.of("office", saved / 2));
  }

  @Test
  void linksThatShareOneTimeGoInTheOrderOfTheirArrival() {
    IntStream.range(0, 1_000)
        .forEach(i -> add("import", daysAgo(30), daysAgo(20).plusSeconds(i / 10)));

    assertThat(age()).isEqualTo(Map.of("import", 500L));
    assertThat(stored.getFirst().received()).isEqualTo(daysAgo(20).plusSeconds(50));
  }

  @Test
  void linksOfOneTimeAndOneArrivalStayTogetherUntilAllOfThemMayGo() {
    IntStream.range(0, 1_000).forEach(_ -> add("import", daysAgo(30), daysAgo(30)));
    assertThatThrownBy(this::age).hasMessageContaining("arrived in the same second");

    store(1_000, "import", 10, 10);

    assertThat(age()).isEqualTo(Map.of("import", 1_000L));
  }

  @ParameterizedTest
  @CsvSource({"1, 256, false", "1, 256, true", "128, 256, true", "1, 1000, false"})
  void manyTokensAreTrimmedByCutsThatTheCompilerAccepts(int nameLength, int tokens, boolean ties) {
    for (int token = 0; token < tokens; token++) {
      String name = ("%0" + nameLength + "d").formatted(token);
      for (int i = 0; i < 10; i++) {
        add(name, daysAgo(30).plusMillis(token + (ties ? 0 : i)), daysAgo(20).plusSeconds(i));
      }
    }

    while (planner().mayFollow()) {
      assertThat(age().values()).hasSize(tokens).allMatch(links -> links >= 5);
    }

    assertThat(stored.size()).isBetween(5 * tokens, 6 * tokens);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6})
  void aCoarseSampleCostsNoTokenBelowTheCapALink(int seed) {
    var random = new Random(seed);
    for (int token = 1; token <= 30; token++) {
      for (int day = 10; day < 20; day++) {
        store(1 + random.nextInt(4_000 / token), "token-" + token, day, day);
      }
    }
    if (seed % 2 == 0) {
      Collections.shuffle(stored, random);
    }
    Map<String, Long> before = bySender();
    long cap =
        LongStream.iterate(0, level -> level + 1)
            .filter(
                level ->
                    2 * before.values().stream().mapToLong(n -> Math.min(n, level)).sum() >= saved)
            .findFirst()
            .orElseThrow();
    sampleEvery = 50;

    Map<String, Long> after = age();

    assertThat(before.keySet())
        .filteredOn(token -> before.get(token) <= cap)
        .isNotEmpty()
        .allMatch(token -> before.get(token).equals(after.get(token)));
    assertThat((double) stored.size() / saved).isCloseTo(0.5, within(0.05));
  }

  @Test
  void aTagOnOldLinksDoesNotCostTheirSenderItsNewest() {
    store(900, "tap", 30, 30);
    stored.replaceAll(link -> link.withTags(List.of("kept")));
    store(100, "tap", 20, 20);
    store(1_000, "tap", 10, 10);

    String drop =
        planner()
            .plan(census("!('kept' in tags)").senders())
            .map(AgingPlanner.Cut::drop)
            .orElse("false");
    int newestDropped =
        compile(drop).matches(Chunks.of(stored.subList(1_000, 2_000))).cardinality();

    assertThat(newestDropped).isZero();
  }

  private void store(int links, String sender, int daysOld, int daysSinceArrival) {
    for (int i = 0; i < links; i++) {
      add(sender, daysAgo(daysOld).minusSeconds(i + 1), daysAgo(daysSinceArrival));
    }
  }

  private void add(String sender, Instant time, Instant received) {
    stored.add(new Link("a", "b", time, "tap", List.of(), "", sender, received));
    saved++;
  }

  private Instant daysAgo(int days) {
    return now.minus(Duration.ofDays(days)).minusSeconds(1);
  }

  private AgingPlanner planner() {
    return new AgingPlanner(POLICY, now, ClockJumps.NONE, cuts, saved);
  }

  /** Runs one cut, and returns how many links each sender has left. */
  private Map<String, Long> age() {
    AgingPlanner.Cut cut = planner().plan(census().senders()).orElseThrow();
    LinkPredicate stays =
        LinkPredicate.of(new Formula.Not(PredicateCompiler.compile(cut.drop(), NOW)));
    List<Link> kept = new ArrayList<>();
    for (List<Link> some : Lists.partition(stored, Chunk.MAX_LINKS)) {
      stays.matches(Chunks.of(some)).stream().mapToObj(some::get).forEach(kept::add);
    }
    long dropped = stored.size() - kept.size();
    assertThat(dropped).isBetween(1L, cut.maxDropped());
    stored = kept;
    int number = cuts.size() + 1;
    var done = new JobRecord.Done(number, dropped, kept.size(), true);
    JobSpec like = TestMetadata.failedAging(number, 0).spec();
    var spec =
        new JobSpec(
            like.kind(),
            like.id(),
            cut.drop(),
            like.formula(),
            null,
            like.by(),
            now.toEpochMilli());
    cuts.add(new JobRecord(number, spec, number, new long[] {saved}, done));
    return bySender();
  }

  private SenderCensus census() {
    return census(planner().oldEnough());
  }

  /** Each chunk is counted apart, as if by another shard or in another turn. */
  private SenderCensus census(String mayGo) {
    var census = new SenderCensus();
    LinkPredicate isOld = compile(mayGo);
    int seed = 0;
    for (List<Link> some : Lists.partition(stored, Chunk.MAX_LINKS)) {
      Chunk chunk = Chunks.of(some);
      var rows = new BitSet();
      rows.set(0, chunk.size());
      var counter = new SenderCounter(sampleEvery, true, seed++);
      counter.count(chunk, rows, isOld.matches(chunk));
      counter.result().forEach(census::add);
    }
    return census;
  }

  private Map<String, Long> bySender() {
    return stored.stream().collect(groupingBy(Link::sender, counting()));
  }

  private static LinkPredicate compile(String predicate) {
    return LinkPredicate.of(PredicateCompiler.compile(predicate, NOW));
  }
}
