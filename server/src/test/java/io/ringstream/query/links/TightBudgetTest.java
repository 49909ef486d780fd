package io.ringstream.query.links;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.KnownBug;
import io.ringstream.api.Answer;
import io.ringstream.api.ChainRule;
import io.ringstream.api.Link;
import io.ringstream.metadata.MetadataCache;
import io.ringstream.metadata.TestMetadata;
import io.ringstream.platform.loop.EventLoop;
import io.ringstream.platform.loop.LoopRpc;
import io.ringstream.platform.loop.ManualEventLoop;
import io.ringstream.platform.rpc.Rpc;
import io.ringstream.predicate.Formula;
import io.ringstream.predicate.compile.PredicateCompiler;
import io.ringstream.query.groups.QuerySnapshot;
import io.ringstream.service.ReplyMemory;
import io.ringstream.shard.index.CandidatePositionSpans;
import io.ringstream.shard.index.IndexService;
import io.ringstream.shard.index.NameHashSet;
import io.ringstream.shard.read.WatermarkLinkReader;
import io.ringstream.shard.scan.ScanMessages;
import io.ringstream.shard.scan.ScanService;
import io.ringstream.shard.state.LocalShards;
import io.ringstream.simulation.Subgraph;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Questions whose answers do not fit their budgets, which the simulation's small graphs never ask.
 * Part of each shard is indexed, node 0 is down, and every step on a replica takes time.
 */
class TightBudgetTest {
  private static final int SHARDS = 3;
  private static final int ENTITIES = 3_000;
  private static final int ANY = Integer.MAX_VALUE;
  private static final String HUB = name(0);

  private final ManualEventLoop loop = new ManualEventLoop();
  private final ManualEventLoop indexLoop = new ManualEventLoop();
  private final SplittableRandom random = new SplittableRandom(1);
  private final List<Link> links = new ArrayList<>();
  private final Rpc peers = new Loopback();
  private MetadataCache metadataCache;
  private LocalShards shards;
  private Subgraph truth;
  private Formula where;
  private long stepMillis = 20;
  private long restMillisPerStep;
  private long watermark = 1;

  @BeforeEach
  void fill(@TempDir Path folder) {
    metadataCache = TestMetadata.metadataCache(folder, TestMetadata.founding(SHARDS));
    shards = new LocalShards(folder, metadataCache, indexLoop);
    for (int batch = 0; batch < 450; batch++) {
      List<Link> some = IntStream.range(0, 100).mapToObj(_ -> randomLink()).toList();
      shards.append(batch % SHARDS, some);
      links.addAll(some);
      indexLoop.runFor(batch < 400 && batch % 10 == 0 ? 1_000 : 0);
    }
    truth = new Subgraph(links);
    new ScanService(new LoopRpc(peers, new SlowLoop()), shards, 4 << 20);
    var endpoint = new LoopRpc(peers, loop);
    new IndexService(endpoint, endpoint, metadataCache, shards::index);
  }

  @AfterEach
  void close() {
    shards.close();
  }

  @Test
  void aHubsNeighboursComeOnceEachThoughEveryPageRunsOutOfTime() {
    stepMillis = 200;
    List<List<Answer.Neighbor>> pages = pages((context, at) -> neighborsOfHub(context, 300, at));

    assertThat(pages.getFirst()).isEmpty();
    assertThat(pages.stream().flatMap(List::stream).toList())
        .hasSizeGreaterThan(2_000)
        .isEqualTo(List.copyOf(truth.neighborsOf(HUB).values()));
  }

  @Test
  void listingsOfAHubThatOutnumberTheKeptCountsAllGetTheirTurn() {
    stepMillis = 200;
    var waiting = new ArrayList<>(LongStream.rangeClosed(1, 18).boxed().toList());
    for (int round = 0; round < 1_000 && !waiting.isEmpty(); round++) {
      var pages = new HashMap<Long, CompletableFuture<ResultPage<Answer.Neighbor>>>();
      for (long listing : waiting) {
        watermark = listing;
        LinkQueryContext context = context(0, 20_000);
        LinkPageCursor first = LinkPageCursor.first(context.snapshot(), 0, false);
        pages.put(listing, neighborsOfHub(context, 10, first));
      }
      while (!pages.values().stream().allMatch(CompletableFuture::isDone)) {
        loop.runFor(100);
      }
      waiting.removeIf(listing -> !pages.get(listing).join().rows().isEmpty());
    }

    assertThat(waiting).isEmpty();
  }

  @Test
  void aNewListingOfAHubGetsRowsWhileManyOlderOnesGoOnPaging() {
    stepMillis = 200;
    var cursors = new HashMap<Long, LinkPageCursor>();
    long newest = 18;
    boolean isServed = false;
    for (int round = 0; round < 300 && !isServed; round++) {
      var pages = new HashMap<Long, CompletableFuture<ResultPage<Answer.Neighbor>>>();
      for (watermark = 1; watermark <= newest; watermark++) {
        LinkQueryContext context = context(0, 20_000);
        LinkPageCursor at =
            cursors.getOrDefault(watermark, LinkPageCursor.first(context.snapshot(), 0, false));
        pages.put(watermark, neighborsOfHub(context, 1, at));
      }
      while (!pages.values().stream().allMatch(CompletableFuture::isDone)) {
        loop.runFor(100);
      }
      pages.forEach((listing, page) -> cursors.put(listing, page.join().next()));
      isServed = !pages.get(newest).join().rows().isEmpty();
    }

    assertThat(isServed).isTrue();
  }

  @Test
  void twoListingsOfOneHubAtOneWatermarkBothGetRows() {
    stepMillis = 200;
    LinkPageCursor first = LinkPageCursor.first(context(0, 0).snapshot(), 0, false);
    var waiting = new ArrayList<>(List.of(first, first.afterKey("host:10.0.5", 0)));
    for (int round = 0; round < 300 && !waiting.isEmpty(); round++) {
      waiting.removeIf(at -> !await(neighborsOfHub(context(0, 20_000), 1, at)).rows().isEmpty());
    }

    assertThat(waiting).isEmpty();
  }

  @Test
  void neighboursComeInTheOrderOfTheirBytesAsSearchesDo() {
    List<String> names = List.of("n:z", "n:\uff21", "n:\ud83d\ude00");
    shards.append(0, linksOf(names));
    shards.append(1, linksOf(names.subList(1, 3)));

    List<List<Answer.Neighbor>> pages =
        pages((context, at) -> new NeighborPageBuilder(context, "x", 1, at, 0).fill());

    assertThat(pages.stream().flatMap(List::stream).map(Answer.Neighbor::entity).toList())
        .isEqualTo(names)
        .isEqualTo(await(search("n:", 5)).entities());
  }

  @Test
  void aHubsLinksComeOnceEach() {
    List<List<Link>> pages =
        pages(
            (context, at) -> new LinkPageBuilder(context, List.of(HUB), List.of(), 500, at).fill());

    assertThat(pages.stream().flatMap(List::stream).map(Link::toString).sorted().toList())
        .isEqualTo(
            links.stream()
                .filter(link -> link.src().equals(HUB) || link.dst().equals(HUB))
                .map(Link::toString)
                .sorted()
                .toList());
  }

  @Test
  void aReachWithTooManyPairsForOneRequestIsStillComplete() {
    int completed = 0;
    for (int maxDegree : List.of(5, 12, 30, ANY)) {
      for (long bytes : List.of(20_000L, 400_000L)) {
        ReachSearch.Result found =
            await(
                new ReachSearch(context(ANY, bytes), ChainRule.ANY, 3, maxDegree, 10_000)
                    .from(name(1)));

        Map<String, Integer> fewest = truth.hopsFrom(name(1), maxDegree);
        fewest.values().removeIf(hops -> hops > 3);
        found.rows().forEach(row -> assertThat(fewest.get(row.entity())).isEqualTo(row.hops()));
        assertThat(found.complete()).isEqualTo(found.rows().size() == fewest.size());
        completed += found.complete() ? 1 : 0;
      }
    }
    assertThat(completed).isBetween(4, 7);
  }

  @Test
  void aSearchThatOutgrowsItsMemoryNeverCallsALongerChainShortest() {
    where = PredicateCompiler.compile("time < timestamp('1970-01-01T00:00:00.1Z')", Instant.EPOCH);
    truth = new Subgraph(links.stream().filter(link -> link.time().toEpochMilli() < 100).toList());
    var outcomes = new ArrayList<Class<?>>();
    for (int i = 0; i < 60; i++) {
      String a = name(1 + random.nextInt(ENTITIES / 2));
      String b = name(ENTITIES / 2 + 1 + random.nextInt(ENTITIES / 2 - 1));
      Integer fewest = truth.hopsFrom(a, ANY).get(b);

      ShortestPathSearch.Result result =
          await(
              new ShortestPathSearch(
                      context(ANY, 1_500), ChainRule.ANY, a, b, 100, ReplyMemory.unlimited())
                  .find(ANY));

      outcomes.add(result.getClass());
      switch (result) {
        case ShortestPathSearch.Found found -> assertThat(found.links()).hasSize(fewest);
        case ShortestPathSearch.NoChain _ -> assertThat(fewest).isNull();
        case ShortestPathSearch.GaveUp gaveUp ->
            assertThat(gaveUp.fewestLinks()).isLessThanOrEqualTo(fewest == null ? ANY : fewest);
      }
    }
    assertThat(outcomes)
        .contains(
            ShortestPathSearch.Found.class,
            ShortestPathSearch.NoChain.class,
            ShortestPathSearch.GaveUp.class);
  }

  @Test
  void aCostlyPredicateGivesUpTheLoopWithinAChunkAndLosesNoLink() {
    List<String> names = IntStream.range(0, 4_000).mapToObj("costly-%d"::formatted).toList();
    shards.append(
        0, names.stream().map(n -> new Link("busy", n, Instant.EPOCH, "", List.of())).toList());
    where = PredicateCompiler.compile("dst.matches('^c.{1,200}$')", Instant.EPOCH);
    stepMillis = 200;

    List<List<Link>> pages =
        pages(
            (_, at) ->
                new LinkPageBuilder(context(0, 8 << 20), List.of("busy"), List.of(), 10_000, at)
                    .fill());

    assertThat(pages).allMatch(page -> page.size() < 1_000);
    assertThat(pages.stream().flatMap(List::stream).map(Link::dst).toList()).isEqualTo(names);
  }

  @Test
  void oneTokensScansLeaveAReplicaRoomForAnothers() {
    List<CompletableFuture<?>> flood =
        Stream.<CompletableFuture<?>>generate(() -> scanAs("greedy")).limit(50).toList();

    assertThat(flood.getLast()).isCompletedExceptionally();
    assertThat(scanAs("modest")).isNotCompletedExceptionally();
  }

  private CompletableFuture<?> scanAs(String token) {
    return peers.call(
        1,
        new ScanMessages.FindLinks(
            new ScanMessages.Scope(0, 1, 1, 1, null, false),
            new ScanMessages.Budget(100, 1_024, false, token),
            0,
            List.of(),
            List.of(),
            1),
        1_000);
  }

  @Test
  void aScanSkipsUnindexedChunksThatAnEarlierOneHasReadButMissesNoLink() {
    long before = shards.ends()[1];
    shards.append(1, linksOf(List.of("early")));
    assertThat(anyLinkOf("nobody")).isNull();
    shards.append(1, linksOf(List.of("late")));

    var late =
        NameHashSet.of(WatermarkLinkReader.seedOf(metadataCache.metadata()), List.of("late"));
    assertThat(
            new CandidatePositionSpans(shards.index(1), List.of(late), _ -> true)
                .next(before)
                .from())
        .isEqualTo(before + 1);
    assertThat(anyLinkOf("early").src()).isEqualTo("early");
    assertThat(anyLinkOf("late").src()).isEqualTo("late");
  }

  @Test
  void aDirectLinkBetweenTwoHubsNeedsNoMemory() {
    assertThat(
            await(
                new ShortestPathSearch(
                        context(ANY, 1), ChainRule.ANY, HUB, name(1), 100, ReplyMemory.unlimited())
                    .find(1)))
        .isInstanceOfSatisfying(
            ShortestPathSearch.Found.class, found -> assertThat(found.links()).hasSize(1));
  }

  @Test
  void searchesForAShorterChainPauseOnABusyNodeAndOthersDoNot() {
    Function<LinkQueryContext, CompletableFuture<?>> search =
        context -> {
          var result =
              new ShortestPathSearch(
                      context, ChainRule.ANY, HUB, name(1), 100, ReplyMemory.unlimited())
                  .find(1);
          loop.runFor(500);
          return result;
        };
    for (int i = 0; i < 100; i++) {
      assertThat(search.apply(context(ANY, 1).optional())).as("on an idle node").isCompleted();
    }

    restMillisPerStep = 3_000;
    List<CompletableFuture<?>> busy =
        Stream.<CompletableFuture<?>>generate(() -> search.apply(context(ANY, 1).optional()))
            .limit(100)
            .toList();
    List<CompletableFuture<?>> refused =
        busy.stream().filter(CompletableFuture::isCompletedExceptionally).toList();

    assertThat(busy.subList(0, 3)).as("the first ones").doesNotContainAnyElementsOf(refused);
    assertThat(refused).hasSizeBetween(50, 95);
    assertThat(refused.getFirst().exceptionNow()).hasMessageContaining("too busy");
    assertThat(search.apply(context(ANY, 1))).as("one that has no other answer").isCompleted();
    loop.runFor(32_000);
    assertThat(search.apply(context(ANY, 1).optional())).as("after the rest").isCompleted();
  }

  @Test
  void anOptionalSearchDoesNotScanAShardWhoseIndexIsFarBehind() {
    List<Link> burst = Collections.nCopies(4_000, new Link("x", "y", Instant.EPOCH, "", List.of()));
    IntStream.range(0, 70).forEach(_ -> shards.append(1, burst));

    var optional =
        new ShortestPathSearch(
                context(ANY, 1).optional(), ChainRule.ANY, HUB, "x", 100, ReplyMemory.unlimited())
            .find(1);
    var needed =
        new ShortestPathSearch(
                context(ANY, 1), ChainRule.ANY, HUB, "x", 100, ReplyMemory.unlimited())
            .find(1);

    assertThat(await(needed)).isEqualTo(new ShortestPathSearch.GaveUp(2));
    assertThat(optional.exceptionNow()).hasMessage("The index is behind.");
  }

  @Test
  @ExpectedToFail(
      value = "A search gives no names while much of a shard is not indexed",
      withExceptions = KnownBug.class)
  void aSearchGivesSomeNamesWhileTheIndexIsFarBehind() {
    List<Link> burst = Collections.nCopies(4_000, new Link("x", "y", Instant.EPOCH, "", List.of()));
    IntStream.range(0, 70).forEach(_ -> shards.append(1, burst));
    stepMillis = 200;

    Answer.Search found =
        await(new NameSearch(context(2_000, 2 << 20), "10.0.", 5).find(_ -> null, true));

    KnownBug.showsIn(() -> assertThat(found.entities()).isNotEmpty());
  }

  @Test
  void aNetworkIsFoundInTheRunsAndInTheLinksBeyondThem() {
    shards.append(0, List.of(new Link("host:10.0.1.255", "x", Instant.EPOCH, "", List.of())));
    List<String> expected =
        IntStream.range(256 + 224, 512).mapToObj(TightBudgetTest::name).toList();

    Answer.Search all = await(search("10.0.1.224/27", 32));
    Answer.Search first = await(search("10.0.1.224/27", 5));

    assertThat(all.entities()).isEqualTo(expected);
    assertThat(all.complete()).isTrue();
    assertThat(first.entities()).isEqualTo(expected.subList(0, 5));
    assertThat(first.complete()).isFalse();
  }

  @Test
  void aSearchThatOutlastsOneRequestGetsAllTheTimeThatIsLeft() {
    where = new Formula.Constant(true);
    Answer.Search all = await(search("10.0.", 10_000));

    assertThat(all.entities()).hasSize(ENTITIES);
    assertThat(all.complete()).isTrue();
  }

  @Test
  void aSearchHasNoHolesHoweverLittleMemoryOrTimeItGets() {
    // One shard has a long run of early names, and the others have later ones.
    shards.append(0, linksOf(IntStream.range(0, 500).mapToObj("domain:a%03d"::formatted).toList()));
    shards.append(1, linksOf(List.of("domain:b")));
    shards.append(2, linksOf(List.of("domain:c")));
    Answer.Search cutByMemory =
        await(new NameSearch(context(ANY, 20_000), "domain:", 1_000).find(_ -> null, true));
    assertThat(cutByMemory.complete()).isFalse();
    assertThat(cutByMemory.entities()).isNotEmpty().allMatch(name -> name.startsWith("domain:a"));

    where = new Formula.Constant(true);
    List<String> all = await(search("10.0.", 10_000)).entities();
    var lengths = new HashSet<Integer>();
    for (long millis = 0; millis < 20_000; millis = 2 * millis + 500) {
      Answer.Search some =
          await(new NameSearch(context(millis, 2 << 20), "10.0.", 10_000).find(_ -> null, true));
      assertThat(some.entities()).isEqualTo(all.subList(0, some.entities().size()));
      assertThat(some.complete()).isEqualTo(some.entities().size() == all.size());
      lengths.add(some.entities().size());
    }
    assertThat(lengths).hasSizeGreaterThan(2);
  }

  @ParameterizedTest
  @CsvSource({
    "64:ff9b::/96, host:64:ff9b::10.1.2.3",
    "10.1.2.0/24, host:64:ff9b::10.1.2.3",
    "::/0, host:fe80::5efe:10.1.2.5",
    "10.1.2.0/24, host:::ffff:a01:207",
    "::ffff:a01:200/120, host:::ffff:a01:207",
    "::ffff:10.1.2.0/120, host:10.1.2.7",
    "2001:db8::/32, ip:2001:db8::1",
    "2001:db8::/32, dc:2001:db8::1",
    "dc::/16, dc:2001:db8::1",
    "::/0, dc:2001:db8::1",
    "fd00::/8, 42:fd00::1",
    "2001:db8::/32, cafe:2001:db8:1:2:3:4:5:6",
    "2001:db8::/32, berlin:host:2001:db8::1",
    "2001:db8::/32, host:dc:2001:db8::1",
    "fe80::/10, host:fe80::1%eth0",
    "*.200.10, host:10.1.200.10",
    "*.a\u2028b, domain:x.a\u2028b"
  })
  void anAddressIsFoundHoweverItIsSpelled(String pattern, String name) {
    shards.append(0, linksOf(List.of(name)));
    assertThat(await(search(pattern, 5)).entities()).as("by a scan").containsExactly(name);

    shards.append(0, Collections.nCopies(4_000, new Link("x", "y", Instant.EPOCH, "", List.of())));
    indexLoop.runFor(100_000);
    assertThat(await(search(pattern, 5)).entities()).as("in the index").containsExactly(name);
  }

  @Test
  void aNameThatOnlyEndsLikeAnIpv6AddressIsInNoNetwork() {
    shards.append(0, linksOf(List.of("mac:00:11:22:33:44:55:66:77", "2001:db8:0:0:0:0:0:1:443")));

    assertThat(await(search("::/0", 5)).entities()).isEmpty();
  }

  @Test
  void anIpv6AddressIsFoundBehindAShortPrefixOfHexadecimalLetters() {
    shards.append(0, linksOf(List.of("dc:2001:db8:1:2:3:4:5:6")));

    assertThat(await(search("2001:db8::/32", 5)).entities()).hasSize(1);
  }

  @Test
  void aGroupOfAnAddressInUseIsNoPrefix() {
    shards.append(0, linksOf(List.of("2001:2002::1", "fd00:2002::1", "64:ff9b::1", "1:2::3")));

    assertThat(List.of("2002::/16", "ff9b::/16", "2::/16"))
        .allSatisfy(network -> assertThat(await(search(network, 5)).entities()).isEmpty());
  }

  @Test
  void namesThatDifferInLengthAndFirstByteAreDistinctNeighbours() {
    List<String> names = List.of("200000000", "3000000000", "20000000000");
    shards.append(
        0, names.stream().map(n -> new Link("hub", n, Instant.EPOCH, "s", List.of())).toList());
    where = PredicateCompiler.compile("sensor == 's'", Instant.EPOCH);

    Answer.Hubs hubs = await(new HubRanking(context(ANY, 1 << 20), 9).find());

    assertThat(hubs.hubs()).hasSize(4).startsWith(new Answer.Hub("hub", 3, 3));
  }

  @Test
  void aBusyNameIsFoundByItsOneMatchingLinkAndNotWithout() {
    shards.append(0, List.of(new Link(HUB, "x", Instant.EPOCH, "rare", List.of())));
    where = PredicateCompiler.compile("sensor == 'rare'", Instant.EPOCH);
    assertThat(await(search(HUB, 5)).entities()).containsExactly(HUB);

    where = new Formula.Constant(false);
    assertThat(await(search(HUB, 5)).entities()).isEmpty();
  }

  @Test
  void aSearchThatBeginsWithAControlCharacterFindsNothing() {
    shards.append(0, List.of(new Link(HUB, "x", Instant.EPOCH, "rare", List.of())));
    where = PredicateCompiler.compile("sensor == 'rare'", Instant.EPOCH);

    assertThat(await(search("\2", 5)).entities()).isEmpty();
  }

  @Test
  void aHubsLinksAreScaledUpFromASampleAndCalledApproximate() {
    for (int batch = 0; batch < 150; batch++) {
      List<Link> some = IntStream.range(0, 1_000).mapToObj(_ -> randomLink()).toList();
      shards.append(batch % SHARDS, some);
      links.addAll(some);
    }
    long ofHub =
        links.stream().filter(link -> link.src().equals(HUB) || link.dst().equals(HUB)).count();
    stepMillis = 200;

    Answer.Hubs sampled = await(new HubRanking(context(ANY, 1 << 20), 1).find());

    assertThat(sampled.approximate()).isTrue();
    assertThat(sampled.sampledLinks()).isLessThan(links.size() / 2);
    assertThat(sampled.hubs().getFirst().links() / (double) ofHub).isBetween(0.97, 1.03);
  }

  @Test
  void hubsAreRankedByNeighboursAndNotByLinks() {
    var beacon = new Link("victim", "attacker", Instant.EPOCH, "", List.of());
    for (int batch = 0; batch < 30; batch++) {
      shards.append(batch % SHARDS, IntStream.range(0, 1_000).mapToObj(_ -> beacon).toList());
    }

    List<Answer.Hub> hubs = await(new HubRanking(context(ANY, 1 << 20), 3).find()).hubs();

    assertThat(hubs)
        .extracting(Answer.Hub::entity)
        .startsWith(HUB)
        .doesNotContain("victim", "attacker");
    assertThat(hubs.getFirst().neighbors() / (double) truth.neighborsOf(HUB).size())
        .isBetween(0.9, 1.1);
  }

  private CompletableFuture<ResultPage<Answer.Neighbor>> neighborsOfHub(
      LinkQueryContext context, int limit, LinkPageCursor at) {
    return new NeighborPageBuilder(context, HUB, limit, at, loop.nowMillis()).fill();
  }

  private Link anyLinkOf(String name) {
    return await(context(ANY, 1 << 20).anyLink(List.of(name), List.of())).link();
  }

  private CompletableFuture<Answer.Search> search(String pattern, int limit) {
    return new NameSearch(context(ANY, 2 << 20), pattern, limit).find(_ -> null, true);
  }

  /** Each page has no time at all, and so gets the least that a request may have. */
  private <T> List<List<T>> pages(
      BiFunction<LinkQueryContext, LinkPageCursor, CompletableFuture<ResultPage<T>>> fill) {
    var pages = new ArrayList<List<T>>();
    LinkPageCursor at = LinkPageCursor.first(context(0, 0).snapshot(), 0, false);
    while (at != null) {
      ResultPage<T> page = await(fill.apply(context(0, 100_000), at));
      pages.add(page.rows());
      assertThat(pages).hasSizeLessThan(1_000);
      at = page.next();
    }
    return pages;
  }

  private LinkQueryContext context(long millis, long bytes) {
    var snapshot = new QuerySnapshot(watermark, false, List.of(), 1, shards.ends(), List.of());
    var limits =
        new LinkQueryContext.Limits(loop.nowMillis() + millis, Long.MAX_VALUE, bytes, false, "ann");
    return new LinkQueryContext(
        new LoopRpc(peers, loop), metadataCache, snapshot, where, false, limits);
  }

  private <T> T await(CompletableFuture<T> answer) {
    loop.runFor(10_000_000);
    return answer.getNow(null);
  }

  /** A third of the links name the hub, and the others join near numbers. */
  private Link randomLink() {
    int src = random.nextInt(ENTITIES);
    int dst = random.nextInt(3) == 0 ? 0 : (src + random.nextInt(6)) % ENTITIES;
    return new Link(
        name(src), name(dst), Instant.ofEpochMilli(random.nextInt(1_000)), "", List.of());
  }

  private static List<Link> linksOf(List<String> names) {
    return names.stream().map(name -> new Link(name, "x", Instant.EPOCH, "", List.of())).toList();
  }

  private static String name(int entity) {
    return "host:10.0." + entity / 256 + "." + entity % 256;
  }

  private final class SlowLoop implements EventLoop {
    @Override
    public LongSupplier startBackgroundStep() {
      return () -> restMillisPerStep;
    }

    @Override
    public long nowMillis() {
      return loop.nowMillis();
    }

    @Override
    public void after(long millis, Runnable task) {
      loop.after(millis + stepMillis, task);
    }

    @Override
    public void execute(Runnable task) {
      after(0, task);
    }
  }
}
