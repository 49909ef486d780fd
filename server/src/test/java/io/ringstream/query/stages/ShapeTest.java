package io.ringstream.query.stages;

import static java.util.Comparator.reverseOrder;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.partitioningBy;
import static java.util.stream.Collectors.toList;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ringstream.api.Answer;
import io.ringstream.api.Code;
import io.ringstream.api.Freshness;
import io.ringstream.api.Link;
import io.ringstream.api.Refusal;
import io.ringstream.forest.EntityLookup;
import io.ringstream.forest.GroupSizeHistogram;
import io.ringstream.model.LinkAddress;
import io.ringstream.model.NameHasher;
import io.ringstream.service.ReplyMemory;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.Combinators;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.PropertyDefaults;
import net.jqwik.api.Provide;
import net.jqwik.api.RandomDistribution;
import net.jqwik.api.constraints.IntRange;

/** Holds the questions that visit stages to a naive model, while the ring goes on building. */
@PropertyDefaults(tries = 200)
class ShapeTest {
  record Story(TinyRing.Kind kind, int capacity, List<Link> before, List<Link> meanwhile) {
    TinyRing ring() {
      return new TinyRing(kind, capacity, before, meanwhile);
    }
  }

  @Provide
  Arbitrary<Story> stories() {
    return Arbitraries.of(8, 60, 200)
        .flatMap(
            names -> {
              Arbitrary<Integer> name = Arbitraries.randomValue(random -> random.nextInt(names));
              Arbitrary<Link> link = Combinators.combine(name, name).as(ShapeTest::link);
              return Combinators.combine(
                      Arbitraries.of(TinyRing.Kind.class),
                      Arbitraries.of(2, 5, 16, 70, 500),
                      link.list()
                          .ofMinSize(1)
                          .ofMaxSize(120)
                          .withSizeDistribution(RandomDistribution.uniform()),
                      link.list().ofSize(80))
                  .as(Story::new);
            });
  }

  @Property
  void theHistogramCountsEveryGroupOnce(@ForAll("stories") Story story) throws IOException {
    try (TinyRing ring = story.ring()) {
      long[] expected = new long[ring.histogram().groups().length];
      sizes(story).forEach(size -> expected[GroupSizeHistogram.bucket(size)]++);

      assertThat(ring.histogram().groups()).isEqualTo(expected);
    }
  }

  @Property
  void theLargestGroupsAreThoseThatTheHistogramSaw(
      @ForAll("stories") Story story, @ForAll @IntRange(min = 1, max = 30) int limit)
      throws IOException {
    try (TinyRing ring = story.ring()) {
      Answer.Groups largest =
          ring.await(
              new LargestGroupsQuery(ring.queryContext(), ring.histogram(), 1, limit, () -> true)
                  .find());

      assertThat(largest.truncated()).isFalse();
      assertThat(sizesOf(largest.groups(), story))
          .isEqualTo(sizes(story).stream().limit(limit).toList());
    }
  }

  @Property
  void groupsBelowTheFloorAreLeftOutAndNotMissed(
      @ForAll("stories") Story story, @ForAll @IntRange(min = 1, max = 12) int floor)
      throws IOException {
    try (TinyRing ring = story.ring()) {
      var search =
          new LargestGroupsQuery(ring.queryContext(), ring.histogram(), floor, 5, () -> true);
      Answer.Groups largest = ring.await(search.find());

      assertThat(largest.truncated()).isFalse();
      assertThat(sizesOf(largest.groups(), story))
          .isEqualTo(sizes(story).stream().filter(size -> size >= floor).limit(5).toList());
    }
  }

  @Property
  void aSearchThatRunsOutOfTimeGivesOnlyWhatIsSureAndSaysSo(
      @ForAll("stories") Story story, @ForAll @IntRange(max = 12) int visits) throws IOException {
    try (TinyRing ring = story.ring()) {
      var left = new AtomicInteger(visits);
      var search =
          new LargestGroupsQuery(
              ring.queryContext(), ring.histogram(), 1, 5, () -> left.getAndDecrement() > 0);
      Answer.Groups largest = ring.await(search.find());

      int given = largest.groups().size();
      assertThat(sizesOf(largest.groups(), story)).isEqualTo(sizes(story).subList(0, given));
      assertThat(largest.truncated()).isEqualTo(given < Math.min(5, sizes(story).size()));
    }
  }

  @Property
  void pagesOfSmallGroupsHaveEachOnceThoughLaterCensusesPass(
      @ForAll("stories") Story story,
      @ForAll @IntRange(min = 1, max = 9) int maxSize,
      @ForAll @IntRange(min = 1, max = 6) int limit,
      @ForAll boolean hasTime)
      throws IOException {
    try (TinyRing ring = story.ring()) {
      var listed = new ArrayList<Answer.Listed>();
      String cursor = null;
      do {
        GroupSizeHistogram histogram = ring.histogram();
        var pages = new SmallGroupsQuery(ring.queryContext(), maxSize, limit, () -> hasTime);
        Answer.Groups page =
            ring.await(
                cursor == null ? pages.first(histogram) : pages.next(cursor, Freshness.FRESH));
        cursor = page.next();
        listed.addAll(page.groups());
        assertThat(page.groups()).hasSizeLessThanOrEqualTo(limit);
        assertThat(page.truncated())
            .isEqualTo(!hasTime && cursor != null && page.groups().size() < limit);
      } while (cursor != null);

      assertThat(sizesOf(listed, story))
          .containsExactlyInAnyOrderElementsOf(
              sizes(story).stream().filter(size -> size <= maxSize).toList());
    }
  }

  @Property
  void pagesOfATreeHaveEachMemberOnceAndStoredLinksThatJustJoinThem(
      @ForAll("stories") Story story, @ForAll @IntRange(min = 1, max = 9) int limit)
      throws IOException {
    String entity = story.before().getFirst().src();
    var members = new ArrayList<String>();
    var links = new ArrayList<Link>();
    try (TinyRing ring = story.ring()) {
      var pages = new GroupMemberLister(ring.queryContext(), entity, limit, true, Long.MAX_VALUE);
      Answer.Tree page = ring.await(pages.first(ring.sight(entity)));
      for (; page.next() != null; page = ring.await(pages.next(page.next(), Freshness.FRESH))) {
        assertThat(page.members()).hasSize(limit);
        assertThat(page.group()).isEqualTo(idOf(groups(story.before()).get(entity)));
        members.addAll(page.members());
        links.addAll(page.links());
      }
      members.addAll(page.members());
      links.addAll(page.links());
    }

    Set<String> group = groups(story.before()).get(entity);
    assertThat(members).containsExactlyInAnyOrderElementsOf(group);
    assertThat(links).hasSize(group.size() - 1).isSubsetOf(story.before());
    assertThat(groups(links).getOrDefault(entity, Set.of(entity))).isEqualTo(group);
  }

  @Property
  void aPathIsTheStartOfAChainOfStoredLinksThatVisitsNoEntityTwice(
      @ForAll("stories") Story story, @ForAll Random random) throws IOException {
    String from = story.before().get(random.nextInt(story.before().size())).src();
    List<String> group = groups(story.before()).get(from).stream().sorted().toList();
    String to = group.get(random.nextInt(group.size()));
    try (TinyRing ring = story.ring()) {
      List<EntityLookup> seen = List.of(ring.sight(from), ring.sight(to));
      List<Link> links =
          ring.await(new PathFinder(ring.queryContext(), 1_000).find(from, to, seen)).links();
      int limit = 1 + random.nextInt(links.size() + 1);
      Answer.Chain start =
          ring.await(new PathFinder(ring.queryContext(), limit).find(from, to, seen));

      var visited = new ArrayList<>(List.of(from));
      for (Link link : links) {
        assertThat(visited.getLast()).isIn(link.src(), link.dst());
        visited.add(link.src().equals(visited.getLast()) ? link.dst() : link.src());
      }
      assertThat(visited).endsWith(to).doesNotHaveDuplicates();
      assertThat(links).isSubsetOf(story.before());
      assertThat(start.links()).isEqualTo(links.stream().limit(limit).toList());
      assertThat(start.truncated()).isEqualTo(limit < links.size());
    }
  }

  @Property(tries = 30)
  void aPathFollowsAChainHoweverThatGrew(
      @ForAll TinyRing.Kind kind,
      @ForAll boolean atOneEnd,
      @ForAll boolean inOneStage,
      @ForAll boolean backwards,
      @ForAll @IntRange(min = 1, max = 700) int limit)
      throws IOException {
    List<Link> chain = IntStream.range(0, 600).mapToObj(i -> link(i, i + 1)).toList();
    List<Link> sent =
        IntStream.range(0, 600).mapToObj(i -> chain.get(atOneEnd ? i : i * 373 % 600)).toList();
    List<String> ends = backwards ? List.of("e600", "e0") : List.of("e0", "e600");
    try (var ring = new TinyRing(kind, inOneStage ? 1_000 : 200, sent, List.of())) {
      Answer.Chain path =
          ring.await(
              new PathFinder(ring.queryContext(), limit)
                  .find(ends.getFirst(), ends.getLast(), ends.stream().map(ring::sight).toList()));

      assertThat(path.links())
          .isEqualTo((backwards ? chain.reversed() : chain).subList(0, Math.min(limit, 600)));
    }
  }

  /**
   * The pieces are sets of the first stage, short ones and then long, and the second joins them.
   */
  @Example
  void aPathThroughManyLongSetsWalksLittleMoreThanItShows() throws IOException {
    List<Link> chain = IntStream.range(0, 15_000).mapToObj(i -> link(i, i + 1)).toList();
    Map<Boolean, List<Link>> betweenPieces =
        IntStream.range(0, chain.size())
            .boxed()
            .collect(
                partitioningBy(i -> i % (i < 150 ? 3 : 150) == 2, mapping(chain::get, toList())));
    try (var ring = new TinyRing(chain.size() + 1, betweenPieces.get(false), List.of())) {
      ring.sealBuilder();
      ring.build(betweenPieces.get(true));
      Answer.Chain path =
          ring.await(
              new PathFinder(ring.queryContext(), 1_000)
                  .find("e0", "e15000", List.of(ring.sight("e0"), ring.sight("e15000"))));

      assertThat(ring.stages()).isEqualTo(2);
      assertThat(path.links()).isEqualTo(chain.subList(0, 1_000));
      assertThat(path.truncated()).isTrue();
      assertThat(ring.hopsWalked()).isLessThan(5_000);
    }
  }

  @Example
  void largeLinksAreFetchedOnlyAsFarAsTheirMemoryHasBeenReserved() throws IOException {
    List<String> tags = IntStream.range(0, 16).mapToObj(n -> n + "я".repeat(60)).toList();
    List<Link> large =
        IntStream.range(0, 1_000).mapToObj(i -> link(i, i + 1).withTags(tags)).toList();
    List<Long> addresses = LongStream.range(0, 1_000).boxed().toList();
    try (var ring = new TinyRing(2_000, large, List.of())) {
      assertThat(ring.await(ring.queryContext().links(addresses, 0))).isEqualTo(large);

      ring.fetchedBytes = 0;
      ring.memory =
          new ReplyMemory(
              bytes -> {
                if (bytes > 1 << 20) {
                  throw new Refusal(Code.BACKPRESSURE, "No room.");
                }
              });

      assertThatThrownBy(() -> ring.await(ring.queryContext().links(addresses, 0)))
          .hasCauseInstanceOf(Refusal.class);
      assertThat(ring.fetchedBytes).isLessThan(1 << 20);
    }
  }

  @Example
  void aPageHoldsOnlyTheNamesThatItLists() throws IOException {
    try (var ring = new TinyRing(9, List.of(link(1, 2), link(2, 3), link(4, 2)), List.of())) {
      List<Long> members = List.of(0L, LinkAddress.dstOf(0), LinkAddress.dstOf(1), 2L);

      assertThat(ring.await(ring.queryContext().bareLinks(members)))
          .extracting(link -> link.src() + "-" + link.dst())
          .containsExactly("e1-e2", "e1-e2", "-e3", "e4-");
    }
  }

  @Example
  void laterPagesOfATreeHaveTheTagsOfTheFirstPagesWatermark() throws IOException {
    try (var ring = new TinyRing(9, List.of(link(1, 2), link(2, 3)), List.of())) {
      Answer.Tree first =
          ring.await(
              new GroupMemberLister(ring.queryContext(), "e1", 1, true, Long.MAX_VALUE)
                  .first(ring.sight("e1")));
      var afterATagging =
          new GroupMemberLister(
              ring.queryContextAt(TinyRing.WATERMARK + 1), "e1", 9, true, Long.MAX_VALUE);
      Answer.Tree second = ring.await(afterATagging.next(first.next(), Freshness.FRESH));

      assertThat(second.watermark()).isEqualTo(TinyRing.WATERMARK);
      assertThat(second.links())
          .hasSize(2 - first.links().size())
          .isNotEmpty()
          .allMatch(link -> link.tags().isEmpty());
    }
  }

  @Example
  void aCursorServesOnlyTheListingThatGaveIt() throws IOException {
    List<Link> pairs = IntStream.range(0, 9).mapToObj(i -> link(i, i + 100)).toList();
    try (var ring = new TinyRing(4, pairs, List.of())) {
      StageAndShardReader at = ring.queryContext();
      String ofGroups =
          ring.await(new SmallGroupsQuery(at, 2, 1, () -> true).first(ring.histogram())).next();
      String ofTree =
          ring.await(
                  new GroupMemberLister(at, "e1", 1, true, Long.MAX_VALUE).first(ring.sight("e1")))
              .next();

      assertThat(ring.stages()).isEqualTo(3);
      assertThatThrownBy(
              () ->
                  new SmallGroupsQuery(at, 3, 1, () -> true).next(ofGroups, Freshness.FRESH).join())
          .hasMessageContaining("not a cursor");
      assertThatThrownBy(
              () ->
                  new GroupMemberLister(at, "e1", 1, false, Long.MAX_VALUE)
                      .next(ofTree, Freshness.FRESH)
                      .join())
          .hasMessageContaining("not a cursor");
    }
  }

  /** Also checks that they are different groups, each with the size of its member's. */
  private static List<Long> sizesOf(List<Answer.Listed> listed, Story story) {
    Map<String, Set<String>> groups = groups(story.before());
    assertThat(listed.stream().map(group -> groups.get(group.member()))).doesNotHaveDuplicates();
    listed.forEach(group -> assertThat(groups.get(group.member())).hasSize((int) group.size()));
    listed.forEach(group -> assertThat(group.group()).isEqualTo(idOf(groups.get(group.member()))));
    return listed.stream().map(Answer.Listed::size).toList();
  }

  private static String idOf(Set<String> members) {
    return TinyHomes.smallestOf(members.stream().map(new NameHasher(TinyRing.KEY)::of)).text();
  }

  private static List<Long> sizes(Story story) {
    return groups(story.before()).values().stream()
        .distinct()
        .map(group -> (long) group.size())
        .sorted(reverseOrder())
        .toList();
  }

  private static Map<String, Set<String>> groups(List<Link> links) {
    var groups = new HashMap<String, Set<String>>();
    for (Link link : links) {
      var joined = new HashSet<>(groups.getOrDefault(link.src(), Set.of(link.src())));
      joined.addAll(groups.getOrDefault(link.dst(), Set.of(link.dst())));
      joined.forEach(member -> groups.put(member, joined));
    }
    return groups;
  }

  private static Link link(int src, int dst) {
    return new Link("e" + src, "e" + dst, Instant.EPOCH, "", List.of());
  }
}
