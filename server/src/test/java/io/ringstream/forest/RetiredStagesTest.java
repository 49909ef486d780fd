package io.ringstream.forest;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import io.ringstream.forest.file.ForestFileId;
import io.ringstream.model.Label;
import io.ringstream.model.NameHasher;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Holds what is read from a stage's files to what the same stage says in memory. */
class RetiredStagesTest {
  /** It is large enough for every part of the export to take several steps. */
  @Test
  void aLargeStageSaysTheSameOnDisk(@TempDir Path folder) throws IOException {
    int entities = 400_000;
    var partitioning = new DirectoryPartitioner(3);
    try (var forest = new Forest(300_000);
        var filters = new BloomFilterCache(64 * 1024)) {
      Lists.partition(Forest.randomLinks(new SplittableRandom(1), entities, 220_000), 4_000)
          .forEach(forest::add);
      Stage stage = forest.stage(0);
      try (SealedStageWriter export = stage.export(1, partitioning, folder)) {
        while (!export.step()) {}
      }

      var fingerprints = new NameHasher(Forest.KEY);
      long[] labels =
          Label.flatten(
              IntStream.range(0, entities).mapToObj(Forest::name).map(fingerprints::of).toList());
      var found = new LabelLookupResults(entities);
      for (int partition = 0; partition < partitioning.partitions(); partition++) {
        var id = ForestFileId.ofStage(1, partition, ForestFileId.Kind.RUN, 0);
        int[] places =
            IntStream.range(0, entities)
                .filter(i -> partitioning.ofLabel(labels[2 * i + 1]) == id.partition())
                .toArray();
        try (var run = new DirectoryRun(folder.resolve(id.exportName()), id, filters)) {
          run.lookUp(labels, places, StageLookupRange.newestBefore(1), found);
        }
      }
      assertThat(found.encode()).isEqualTo(stage.lookUp(labels));
      // A lookup reads buckets together or singly, depending on how close they are.
      for (int count : new int[] {entities, 20_000, 3_000, 100}) {
        long[] some = Arrays.copyOf(labels, 2 * count);
        assertThat(lookUpInKeyOrder(some, partitioning, folder, filters).encode())
            .isEqualTo(stage.lookUp(some));
      }

      var id = ForestFileId.ofStage(1, 0, ForestFileId.Kind.STAGE, 0);
      try (var file = new RetiredStageFile(folder.resolve(id.exportName()), id)) {
        StageSetScanner sets = stage.setsAt(stage.mark());
        for (long minSize : new long[] {1, 20, 500}) {
          assertThat(allRoots(minSize, search -> file.find(search, null)))
              .isNotEmpty()
              .isEqualTo(allRoots(minSize, search -> sets.find(search).orElseThrow()));
        }
        EntityLookup largest =
            IntStream.range(0, 100)
                .mapToObj(entity -> forest.sight(Forest.name(entity)))
                .max(Comparator.comparingLong(EntityLookup::size))
                .orElseThrow();
        var members = new GroupMemberRange.Run(0, largest.first(), largest.size());
        assertThat(file.reader().listMembers(members, 5_000, true))
            .isEqualTo(stage.reader().listMembers(members, 5_000, true));
        assertThat(file.reader().path(largest.block(), MemberAndPathReader.ROOT, 1_000))
            .isNotEmpty()
            .isEqualTo(stage.reader().path(largest.block(), MemberAndPathReader.ROOT, 1_000));
      }
    }
  }

  private static LabelLookupResults lookUpInKeyOrder(
      long[] labels, DirectoryPartitioner partitioning, Path folder, BloomFilterCache filters) {
    var found = new LabelLookupResults(labels.length / 2);
    int[][] places = partitioning.sortedPlaces(labels);
    for (int partition = 0; partition < places.length; partition++) {
      assertThat(
              IntStream.of(places[partition])
                  .mapToLong(i -> DirectoryPartitioner.key(labels[2 * i + 1])))
          .isSorted();
      var id = ForestFileId.ofStage(1, partition, ForestFileId.Kind.RUN, 0);
      try (var run = new DirectoryRun(folder.resolve(id.exportName()), id, filters)) {
        run.lookUp(labels, places[partition], StageLookupRange.newestBefore(1), found);
      }
    }
    return found;
  }

  private static List<Integer> allRoots(
      long minSize, Function<StageSetScanner.Search, StageSetPage> find) {
    var roots = new ArrayList<Integer>();
    for (int block = 0; block != StageSetPage.END; ) {
      StageSetPage page =
          find.apply(new StageSetScanner.Search(block, minSize, Long.MAX_VALUE, 1_000));
      IntStream.of(page.roots()).forEach(roots::add);
      block = page.reached();
    }
    return roots;
  }
}
