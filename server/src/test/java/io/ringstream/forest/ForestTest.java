package io.ringstream.forest;

import static io.ringstream.forest.Forest.link;
import static io.ringstream.forest.Forest.name;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.common.graph.GraphBuilder;
import com.google.common.graph.Graphs;
import com.google.common.graph.MutableGraph;
import io.ringstream.KnownBug;
import io.ringstream.api.Link;
import io.ringstream.forest.journal.JournalIndex;
import io.ringstream.model.Label;
import io.ringstream.model.NameHasher;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.platform.commons.support.ReflectionSupport;
import org.junitpioneer.jupiter.ExpectedToFail;

class ForestTest {
  private static final Comparator<Label> SMALLEST_FIRST =
      Comparator.comparingLong(Label::high).thenComparingLong(Label::low);

  @Property(tries = 150)
  void whereverStagesSealTheRingAgreesWithASearchOfTheGraph(@ForAll long seed) throws IOException {
    var random = new SplittableRandom(seed);
    int entities = random.nextInt(1, 80);
    MutableGraph<String> graph = GraphBuilder.undirected().allowsSelfLoops(true).build();
    try (var forest = new Forest(random.nextInt(2, 24))) {
      for (int bundles = random.nextInt(1, 12); bundles > 0; bundles--) {
        List<Link> links = Forest.randomLinks(random, entities, random.nextInt(1, 20));
        links.forEach(link -> graph.putEdge(link.src(), link.dst()));
        forest.add(links);
        assertTotals(forest, graph);
        assertGroup(forest, graph, links.getFirst().src(), random.nextInt(1, 20));
      }
      assertThat(forest.sight("host:nowhere").isKnown()).isFalse();
    }
  }

  @Test
  void membersStayAsTheyWereLookedUpWhateverJoinsLater() throws IOException {
    try (var forest = new Forest(9)) {
      var entityLookups = new ArrayList<EntityLookup>();
      for (int entity = 0; entity < 40; entity++) {
        forest.add(List.of(link(entity, entity / 2)));
        entityLookups.add(forest.sight(name(0)));
      }
      for (int size = 1; size <= 40; size++) {
        assertThat(forest.members(entityLookups.get(size - 1), 7))
            .containsExactlyInAnyOrderElementsOf(names(0, size));
      }
    }
  }

  /** Past 65,536 blocks, a neighbour's number no longer fits its low field. */
  @Test
  void aChainOfSeventyThousandLinksJoinedInAnyOrderIsWalkedFromEndToEnd() throws IOException {
    int length = 70_000;
    var links = new ArrayList<>(IntStream.range(0, length).mapToObj(i -> link(i, i + 1)).toList());
    Collections.shuffle(links, new Random(1));
    try (var forest = new Forest(2 * length)) {
      Lists.partition(links, 4_000).forEach(forest::add);
      assertThat(forest.way(name(0), name(length))).isEqualTo(names(1, length + 1));
      assertThat(forest.hops(name(length), name(0), 5))
          .isEqualTo(forest.hops(name(length), name(length - 5), 100));
    }
  }

  @Test
  @ExpectedToFail(
      value = "A path goes along the whole of a chain that grew at one end, whatever its limit",
      withExceptions = KnownBug.class)
  void theFirstLinkOfALongChainIsFoundWithoutWalkingAllOfIt() throws Exception {
    int length = 20_000;
    try (var forest = new Forest(2 * length)) {
      for (int i = 0; i < length; i += 1_000) {
        forest.add(IntStream.range(i, i + 1_000).mapToObj(j -> link(j, j + 1)).toList());
      }
      Stage stage = (Stage) ((List<?>) field(forest, "stages")).getFirst();
      assertThat(stage.reader().path(0, length, 1)).hasSize(1);
      var blocks = (StageTreeView) field(stage, "blocks");
      var steps = new AtomicInteger();
      var counting =
          new StageTreeView() {
            @Override
            public int joinNumber(int block) {
              return blocks.joinNumber(block);
            }

            @Override
            public int neighbour(int block) {
              steps.incrementAndGet();
              return blocks.neighbour(block);
            }
          };

      new MemberAndPathReader(
              0,
              counting,
              (JournalIndex) field(stage, "journalContents"),
              (AddressLists) field(stage, "addressLists"))
          .path(0, length, 1);

      KnownBug.showsIn(() -> assertThat(steps).hasValueLessThan(length / 10));
    }
  }

  private static Object field(Object owner, String name) throws Exception {
    return ReflectionSupport.tryToReadFieldValue(owner.getClass().getDeclaredField(name), owner)
        .get();
  }

  @Test
  void redundantLinksTakeOnlyOneBlockForTheirSet() throws IOException {
    try (var forest = new Forest(4)) {
      forest.add(IntStream.range(0, 20).mapToObj(i -> link(i, i + 1)).toList());
      List<StageStats> before = forest.allStats();
      forest.add(List.of(link(0, 20), link(7, 7), link(3, 15)));
      StageStats builder = forest.allStats().getLast();

      assertThat(forest.allStats()).hasSize(before.size() + 1).containsSequence(before);
      assertThat(before).hasSizeGreaterThan(5);
      assertThat(builder.blocks()).isOne();
      assertThat(builder.joins()).isZero();
      assertThat(builder.entities()).isZero();
    }
  }

  @Test
  void aBlockTakesAtMost32Bytes() {
    for (long bytes : new long[] {2 << 20, 32 << 20, 640 << 20}) {
      assertThat(32L * Stage.capacityOf(bytes)).isGreaterThanOrEqualTo(bytes);
    }
  }

  private static void assertTotals(Forest forest, MutableGraph<String> graph) {
    Set<Set<String>> groups =
        graph.nodes().stream()
            .map(entity -> Graphs.reachableNodes(graph, entity))
            .collect(Collectors.toSet());
    List<StageStats> allStats = forest.allStats();
    assertThat(allStats.stream().mapToLong(StageStats::entities).sum())
        .isEqualTo(graph.nodes().size());
    assertThat(allStats.stream().mapToLong(StageStats::joins).sum())
        .isEqualTo(graph.nodes().size() - groups.size());
    assertThat(allStats.stream().mapToLong(StageStats::largest).max().orElseThrow())
        .isEqualTo(groups.stream().mapToLong(Set::size).max().orElseThrow());
  }

  private static void assertGroup(
      Forest forest, MutableGraph<String> graph, String entity, int page) {
    Set<String> group = Graphs.reachableNodes(graph, entity);
    Label smallest =
        group.stream().map(new NameHasher(Forest.KEY)::of).min(SMALLEST_FIRST).orElseThrow();
    assertThat(forest.members(forest.sight(entity), page))
        .containsExactlyInAnyOrderElementsOf(group);
    for (String member : group) {
      assertThat(forest.sight(member).label()).isEqualTo(smallest);
      assertThat(forest.sight(member).size()).isEqualTo(group.size());
      var way = new ArrayList<>(List.of(entity));
      for (String next : forest.way(entity, member)) {
        assertThat(graph.hasEdgeConnecting(way.getLast(), next)).isTrue();
        way.add(next);
      }
      assertThat(way).doesNotHaveDuplicates().endsWith(member);
    }
  }

  private static List<String> names(int from, int to) {
    return IntStream.range(from, to).mapToObj(Forest::name).toList();
  }
}
