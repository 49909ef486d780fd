package io.ringstream.forest.bulk;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import io.ringstream.directory.ForestFolders;
import io.ringstream.forest.ForestTotals;
import io.ringstream.forest.bulk.TestGraph.Ends;
import io.ringstream.forest.bulk.TestGraph.Shape;
import io.ringstream.forest.pairs.TableSource;
import io.ringstream.model.Label;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class BaseFromTableTest {
  private static final int JOBS = 3;

  @TempDir Path root;

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("bulk.seeds", 48));
  }

  /** Each job forgets some names and hours, of which it spares a few links, and more arrive. */
  @ParameterizedTest
  @MethodSource("seeds")
  void everyBaseOfASeriesOfJobsAgreesWithAPlainUnionFind(int seed) {
    var random = new Random(LinkEnd.scramble(seed));
    Shape shape = Shape.values()[seed % Shape.values().length];
    int links = random.nextInt(10) == 0 ? random.nextInt(4) : random.nextInt(1500);
    var graph = new TestGraph(shape, links, 1 + random.nextInt(5), random);
    int partitions = 1 + random.nextInt(9);
    var toCome = new TreeMap<>(graph.links);
    graph.links.clear();
    for (int job = 0; job < JOBS; job++) {
      List<Integer> names =
          graph.links.values().stream()
              .filter(_ -> random.nextInt(graph.links.size()) < 2)
              .map(ends -> random.nextBoolean() ? ends.src() : ends.dst())
              .toList();
      int hours = random.nextBoolean() ? 0 : random.nextInt(TestGraph.HOURS / 2);
      Set<Long> read = new HashSet<>(graph.links.keySet());
      read.removeIf(link -> TestGraph.hourOf(link) >= hours && !hasAny(graph.link(link), names));
      read.stream().sorted().filter(_ -> random.nextInt(4) > 0).forEach(graph.links::remove);
      for (long link : List.copyOf(toCome.keySet())) {
        if (random.nextInt(JOBS - job) == 0) {
          graph.links.put(link, toCome.remove(link));
          read.add(link);
        }
      }
      var source = new TableSource(job - 1, names.stream().map(graph::fingerprint).toList(), hours);
      long memoryBytes = (long) Math.pow(2, random.nextDouble(10, 20));

      ForestTotals totals =
          build(job, graph, graph.spec(partitions, memoryBytes), source, read::contains).run();

      try (var base = new LocalBase(folder(job), partitions, graph)) {
        new BaseCheck(graph, base, random).checkAll(totals);
      }
    }
  }

  @Test
  void anchorsThatFitNoTaskAreJoinedInRounds() {
    var random = new Random(1);
    var graph = new TestGraph(Shape.SPARSE, 45_000, 2, random);
    LocalBuild build =
        build(0, graph, graph.spec(1, 1_800_000 / 4), TableSource.NOTHING, _ -> true);

    ForestTotals totals = build.run();

    assertThat(build.step.rounds()).isPositive();
    try (var base = new LocalBase(folder(0), 1, graph)) {
      new BaseCheck(graph, base, random).checkAll(totals);
    }
  }

  /** Each group is two hubs with satellites of their own, and one link between the hubs. */
  @Test
  void setsThatAreJoinedKeepTheSatellitesThatEachHasCounted() {
    var random = new Random(1);
    var graph = new TestGraph(Shape.CHAIN_IN_ORDER, 4_000, 1, random);
    graph.links.replaceAll(
        (_, ends) -> {
          int hub = ends.src() / 20;
          return new Ends(hub, ends.src() % 40 == 0 ? hub + 1 : 1_000 + ends.src());
        });

    ForestTotals totals =
        build(0, graph, graph.spec(1, 1 << 20), TableSource.NOTHING, _ -> true).run();

    try (var base = new LocalBase(folder(0), 1, graph)) {
      new BaseCheck(graph, base, random).checkAll(totals);
    }
  }

  @Test
  void aJobSendsNothingForTheSatellitesOfALargeGroup() {
    var graph = new TestGraph(Shape.HUB, 20_000, 4, new Random(1));
    graph.links.replaceAll((_, ends) -> ends.src() == 0 ? ends : new Ends(ends.src(), 0));
    BuildSpec spec = graph.spec(4, 1 << 20);
    ForestTotals first = build(0, graph, spec, TableSource.NOTHING, _ -> true).run();
    LocalBuild second = build(1, graph, spec, new TableSource(0, List.of(), 0), _ -> false);
    var kinds = EnumSet.noneOf(BuildStep.Kind.class);
    do {
      second.runStep();
      kinds.add(second.step.kind());
      assertThat(second.blocks.values().stream().mapToInt(block -> block.limit()).sum())
          .isLessThan(1_000);
    } while (second.advance());

    assertThat(kinds).contains(BuildStep.Kind.WEIGH, BuildStep.Kind.WRITE);
    assertThat(second.totals()).isEqualTo(first);
    assertThat(first.largest()).isEqualTo(20_001);
  }

  @Test
  void aCutAnchorLeavesNoFingerprintInAnyFile() throws IOException {
    var graph = new TestGraph(Shape.HUB, 40, 1, new Random(1));
    BuildSpec spec = graph.spec(1, 1 << 20);
    Label hub = graph.fingerprint(0);
    build(0, graph, spec, TableSource.NOTHING, _ -> true).run();
    build(1, graph, spec, new TableSource(0, List.of(hub), 0), _ -> false).run();

    assertThat(filesWith(hub, folder(0))).contains("0.0-1.pairs", "0.0-1.anchors");
    assertThat(filesWith(hub, folder(1))).isEmpty();
  }

  private static List<String> filesWith(Label name, Path folder) throws IOException {
    var found = new ArrayList<String>();
    for (Path file : ForestFolders.list(folder)) {
      byte[] bytes = Files.readAllBytes(file);
      if (LongStream.of(name.high(), Long.reverseBytes(name.high()))
          .anyMatch(half -> Bytes.indexOf(bytes, Longs.toByteArray(half)) >= 0)) {
        found.add(file.getFileName().toString());
      }
    }
    return found;
  }

  private static boolean hasAny(Ends link, List<Integer> names) {
    return names.contains(link.src()) || names.contains(link.dst());
  }

  private LocalBuild build(
      int generation, TestGraph graph, BuildSpec spec, TableSource source, Predicate<Long> isRead) {
    ForestFolders.create(folder(generation));
    return new LocalBuild(
        new BuildSpec(spec.positions(), spec.partitions(), spec.memoryBytes(), source),
        folder(generation),
        (task, shard) -> graph.feed(task, shard, 100, isRead));
  }

  private Path folder(int generation) {
    return root.resolve(Integer.toString(generation));
  }
}
