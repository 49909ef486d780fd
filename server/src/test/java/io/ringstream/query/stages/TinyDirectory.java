package io.ringstream.query.stages;

import static io.ringstream.query.stages.TinyRing.KEY;
import static io.ringstream.query.stages.TinyRing.PARTITIONING;

import io.ringstream.api.Link;
import io.ringstream.forest.BloomFilterCache;
import io.ringstream.forest.DirectoryRun;
import io.ringstream.forest.EntityLookup;
import io.ringstream.forest.ForestTotals;
import io.ringstream.forest.LabelLookupResults;
import io.ringstream.forest.NameLookupResults;
import io.ringstream.forest.NameRecord;
import io.ringstream.forest.NameRun;
import io.ringstream.forest.RetiredStageFile;
import io.ringstream.forest.SealedStageWriter;
import io.ringstream.forest.Stage;
import io.ringstream.forest.StageLookupRange;
import io.ringstream.forest.bulk.BuildSpec;
import io.ringstream.forest.bulk.HashedChunk;
import io.ringstream.forest.bulk.LocalBuild;
import io.ringstream.forest.file.ForestFileId;
import io.ringstream.model.Chunks;
import io.ringstream.model.Label;
import io.ringstream.model.NameHasher;
import io.ringstream.ring.protocol.RingMessages.StageRef;
import java.nio.file.FileSystem;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** The real files of a {@link TinyRing}'s base and retired stages. */
final class TinyDirectory {
  private final FileSystem disk;
  private final List<NameRun> baseNames = new ArrayList<>();
  private final List<List<DirectoryRun>> runsByStage = new ArrayList<>();
  private final BloomFilterCache filters = new BloomFilterCache(0);

  TinyDirectory(FileSystem disk) {
    this.disk = disk;
  }

  int retired() {
    return runsByStage.size();
  }

  /** Also adds the base's names to {@code records}. */
  ForestTotals buildBase(List<Link> links, Map<Label, NameRecord> records) {
    var rows = new BitSet();
    rows.set(0, links.size());
    var hasher = new NameHasher(KEY);
    var spec = new BuildSpec(List.of((long) links.size()), PARTITIONING.partitions(), 4_096);
    ForestTotals totals =
        new LocalBuild(
                spec,
                disk.getPath(""),
                (task, _) -> {
                  if (!links.isEmpty()) {
                    task.add(
                        new HashedChunk(
                            Chunks.of(links), LongStream.range(0, links.size()).toArray(), hasher),
                        rows);
                  }
                })
            .run();
    List<Label> names =
        links.stream()
            .flatMap(link -> Stream.of(link.src(), link.dst()))
            .distinct()
            .map(hasher::of)
            .toList();
    var found = new NameLookupResults(names.size());
    for (int[] places : PARTITIONING.sortedPlaces(Label.flatten(names))) {
      var id = ForestFileId.ofStage(1, baseNames.size(), ForestFileId.Kind.NAMES, 0);
      baseNames.add(new NameRun(disk.getPath(id.exportName()), id, filters));
      baseNames.getLast().lookUp(Label.flatten(names), places, 1, found);
    }
    for (int i = 0; i < names.size(); i++) {
      records.put(names.get(i), found.record(i, names.get(i)));
    }
    runsByStage.add(List.of());
    return totals;
  }

  void retire(Stage sealed) {
    int stage = retired();
    try (SealedStageWriter export = sealed.export(1, PARTITIONING, disk.getPath(""))) {
      while (!export.step()) {}
    }
    var runs = new ArrayList<DirectoryRun>();
    for (int partition = 0; partition < PARTITIONING.partitions(); partition++) {
      var id = ForestFileId.ofStage(1, partition, ForestFileId.Kind.RUN, stage);
      runs.add(new DirectoryRun(disk.getPath(id.exportName()), id, filters));
    }
    runsByStage.add(runs);
  }

  LabelLookupResults lookUp(long[] labels, StageLookupRange range) {
    var found = new LabelLookupResults(labels.length / 2);
    int[][] places = PARTITIONING.sortedPlaces(labels);
    List<Integer> numbers = IntStream.range(range.from(), range.to()).boxed().toList();
    for (int stage : range.oldest() ? numbers : numbers.reversed()) {
      for (int partition = 0; partition < places.length; partition++) {
        if (stage == 0 && !baseNames.isEmpty()) {
          baseNames.get(partition).lookUpAsStage(labels, places[partition], found);
        } else {
          runsByStage.get(stage).get(partition).lookUp(labels, places[partition], range, found);
        }
      }
    }
    return found;
  }

  EntityLookup throughRetired(EntityLookup seen) {
    LabelLookupResults found = lookUp(Label.flatten(List.of(seen.label())), retiredStages());
    if (!found.isFound(0)) {
      return seen;
    }
    return found.isRoot(0)
        ? EntityLookup.ofRoot(seen.label(), found, 0)
        : throughRetired(EntityLookup.of(found.parent(0)));
  }

  <T> T onDisk(StageRef stage, Function<RetiredStageFile, T> read) {
    int index = stage.index();
    var id = ForestFileId.ofStage(1, PARTITIONING.ofStage(index), ForestFileId.Kind.STAGE, index);
    try (var file = new RetiredStageFile(disk.getPath(id.exportName()), id)) {
      return read.apply(file);
    }
  }

  StageLookupRange retiredStages() {
    return StageLookupRange.newestBefore(runsByStage.size());
  }
}
