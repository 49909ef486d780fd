package io.ringstream.directory;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.common.jimfs.Jimfs;
import io.ringstream.forest.DirectoryPartitioner;
import io.ringstream.forest.DirectoryRunMerger;
import io.ringstream.forest.Forest;
import io.ringstream.forest.NameRunMerger;
import io.ringstream.forest.RunMerger;
import io.ringstream.forest.file.ForestFileId;
import io.ringstream.forest.file.ForestLayout;
import io.ringstream.forest.file.PagedFile;
import io.ringstream.forest.file.PagedFileWriter;
import io.ringstream.platform.disk.DurableFiles;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class LocalPartitionsTest {
  private static final int STAGES = LocalPartitions.WIDE_MERGE_STAGES;
  private static final DirectoryPartitioner TWO_PARTITIONS = new DirectoryPartitioner(2);

  private final FileSystem disk = Jimfs.newFileSystem();
  private final Path exports = disk.getPath("exports");
  private final LocalPartitions store =
      new LocalPartitions(1, new ForestLayout(2, false), disk.getPath("forest"), 0);

  @Test
  void partitionsTakeTurnsAtWideMerges() throws IOException {
    try (disk) {
      export();
      fillAndMergeNarrowRuns(0);
      fillAndMergeNarrowRuns(1);

      PartitionStore.Merge first = store.beginMerge(0).orElseThrow();
      assertThat(store.beginMerge(1)).isEmpty();
      merge(first);

      assertThat(store.beginMerge(1).orElseThrow().output().name()).isEqualTo("0-64.names");
    }
  }

  @Test
  void newRunsAreMergedDuringAWideMerge() throws IOException {
    try (disk) {
      export();
      fillAndMergeNarrowRuns(0);
      assertThat(store.beginMerge(0).orElseThrow().output().name()).isEqualTo("0-64.names");
      assertThat(store.beginMerge(0)).isEmpty();

      fill(0, STAGES + 4);

      assertThat(store.beginMerge(0).orElseThrow().output().name()).isEqualTo("64-68.names");
    }
  }

  private void export() throws IOException {
    DurableFiles.createDirectories(exports);
    try (var forest = new Forest(10)) {
      Lists.partition(Forest.randomLinks(new SplittableRandom(1), 9_000, 400), 30)
          .forEach(forest::add);
      for (int stage = 0; stage < STAGES + 4; stage++) {
        EraFiles.export(forest, stage, 1, TWO_PARTITIONS, exports);
      }
    }
  }

  private void fill(int partition, int stages) throws IOException {
    while (store.get(partition, PartitionStore::completeStages) < stages) {
      ForestFileId file = store.get(partition, PartitionStore::firstMissing);
      Files.copy(exports.resolve(file.exportName()), path(file));
      store.add(file, ForestFolders::delete);
    }
  }

  private void fillAndMergeNarrowRuns(int partition) throws IOException {
    store.open(partition);
    fill(partition, STAGES);
    for (int merges = 0; merges < 2 * (STAGES / 4 + STAGES / 16); merges++) {
      merge(store.beginMerge(partition).orElseThrow());
    }
  }

  private void merge(PartitionStore.Merge planned) {
    ForestFileId id = planned.output();
    List<PagedFile> inputs =
        planned.inputs().stream().map(run -> new PagedFile(path(run), run)).toList();
    var output = new PagedFileWriter(path(id), id, "test", PagedFileWriter.Durability.SYNCED);
    try (RunMerger merge =
        id.kind() == ForestFileId.Kind.NAMES
            ? new NameRunMerger(inputs, output)
            : new DirectoryRunMerger(inputs, output)) {
      while (!merge.step()) {}
    }
    store.add(id, ForestFolders::delete);
    store.endMerge(id);
  }

  private Path path(ForestFileId file) {
    return store.get(file.partition(), files -> files.path(file));
  }
}
