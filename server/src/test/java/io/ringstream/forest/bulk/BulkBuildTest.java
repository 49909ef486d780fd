package io.ringstream.forest.bulk;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.forest.ForestTotals;
import io.ringstream.forest.bulk.TestGraph.Shape;
import io.ringstream.forest.file.ForestFileId;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

class BulkBuildTest {
  @TempDir Path folder;

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("bulk.seeds", 48));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aBaseAgreesWithAPlainUnionFind(int seed) {
    var random = new Random(LinkEnd.scramble(seed));
    Shape shape = Shape.values()[seed % Shape.values().length];
    int links = random.nextInt(10) == 0 ? random.nextInt(4) : random.nextInt(2000);
    var graph = new TestGraph(shape, links, 1 + random.nextInt(5), random);
    BuildSpec spec =
        graph.spec(1 + random.nextInt(9), (long) Math.pow(2, random.nextDouble(10, 20)));

    buildAndCheck(graph, spec, random);
  }

  @Test
  void aBatchThatIsSentInSeveralSlicesArrivesWhole() {
    var random = new Random(1);
    var graph = new TestGraph(Shape.SPARSE, 45_000, 2, random);
    buildAndCheck(graph, graph.spec(1, 1_800_000), random);
  }

  private void buildAndCheck(TestGraph graph, BuildSpec spec, Random random) {
    ForestTotals totals = build(graph, spec, 1 + random.nextInt(500)).run();

    try (var base = new LocalBase(folder, spec.partitions(), graph)) {
      new BaseCheck(graph, base, random).checkAll(totals);
    }
    assertThat(folder.toFile().list()).hasSize(spec.partitions() * ForestFileId.BASE_KINDS.size());
  }

  @Test
  void everyStepSendsTheSameBytesHoweverTheLinksAreDividedIntoChunks() {
    var graph = new TestGraph(Shape.SKEWED, 5_000, 3, new Random(1));
    LocalBuild one = build(graph, graph.spec(3, 8_192), 1_000);
    LocalBuild other = build(graph, graph.spec(3, 8_192), 77);
    do {
      one.runStep();
      other.runStep();
      assertThat(one.blocks).isEqualTo(other.blocks);
    } while (one.advance() && other.advance());
    assertThat(one.spilledBytes).isPositive();
  }

  @Test
  void aGraphThatFitsOneTaskTakesFiveSteps() {
    var graph = new TestGraph(Shape.SHUFFLED_CHAINS, 5_000, 8, new Random(1));
    LocalBuild build = build(graph, graph.spec(8, 4 << 20), 1_000);
    build.run();
    assertThat(build.step.number()).isEqualTo(4);
  }

  @ParameterizedTest
  @EnumSource(names = {"HUB", "CHAIN_IN_ORDER", "DENSE"})
  void aGiantGroupTakesFewRoundsAndIsSpreadEvenly(Shape shape) {
    var graph = new TestGraph(shape, 20_000, 8, new Random(1));
    LocalBuild build = build(graph, graph.spec(8, 16_384), 1_000);
    long[] received = new long[8];
    do {
      build.runStep();
      build.blocks.forEach(
          (LocalBuild.Address to, ByteBuffer block) ->
              received[to.task()] += to.input().step() == build.step.number() ? block.limit() : 0);
    } while (build.advance());

    var bytes = Arrays.stream(received).summaryStatistics();
    assertThat((double) bytes.getMax()).isLessThan(1.5 * bytes.getAverage());
    assertThat(build.step.rounds()).isBetween(1, 12);
  }

  private LocalBuild build(TestGraph graph, BuildSpec spec, int linksPerChunk) {
    return new LocalBuild(spec, folder, (task, shard) -> graph.feed(task, shard, linksPerChunk));
  }
}
