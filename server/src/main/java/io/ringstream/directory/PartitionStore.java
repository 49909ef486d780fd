package io.ringstream.directory;

import static java.util.Objects.requireNonNull;

import io.ringstream.forest.BloomFilterCache;
import io.ringstream.forest.DirectoryRun;
import io.ringstream.forest.LabelLookupResults;
import io.ringstream.forest.StageLookupRange;
import io.ringstream.forest.file.CorruptPageException;
import io.ringstream.forest.file.ForestFileId;
import io.ringstream.platform.disk.DurableFiles;
import io.ringstream.platform.rpc.RpcException;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The files of one replica of one partition: runs, and the stage files that belong to it. The
 * folder is the only record of what the replica has.
 *
 * <p>A run covers 1, 4, 16, … stages and begins at a multiple of that number. Two runs therefore
 * never overlap unless one contains the other, even if different replicas merged them. That lets a
 * replica fill any gap with whatever run another replica has there.
 *
 * <p>It is not thread-safe; {@link LocalPartitions} guards it.
 */
final class PartitionStore {
  private static final Logger LOG = LoggerFactory.getLogger(PartitionStore.class);
  private static final int MERGE_WIDTH = 4;

  private final long generation;
  private final int partition;
  private final int partitions;
  private final Path folder;
  private final BloomFilterCache filters;
  private final TreeMap<Integer, DirectoryRun> runs = new TreeMap<>();
  private final BitSet stageFiles = new BitSet();
  private final Map<ForestFileId, Long> sizes = new LinkedHashMap<>();
  private int stagesEverHeld;

  /**
   * The inputs are named together with the output. A lookup may discard one at any time, and the
   * merge must then fail: a run that lacked one input's entries would give wrong answers.
   */
  record Merge(ForestFileId output, List<ForestFileId> inputs) {}

  PartitionStore(
      long generation, int partition, int partitions, Path folder, BloomFilterCache filters) {
    this.generation = generation;
    this.partition = partition;
    this.partitions = partitions;
    this.folder = folder;
    this.filters = filters;
    DurableFiles.createDirectories(folder);
    for (Path file : ForestFolders.list(folder)) {
      ForestFileId.parse(generation, partition, file.getFileName().toString())
          .ifPresentOrElse(this::add, () -> ForestFolders.delete(file));
    }
  }

  Path path(ForestFileId file) {
    return folder.resolve(file.name());
  }

  List<ForestFileId> files() {
    return List.copyOf(sizes.keySet());
  }

  long bytes() {
    return sizes.values().stream().mapToLong(Long::longValue).sum();
  }

  long bytes(List<ForestFileId> files) {
    return files.stream().mapToLong(file -> sizes.getOrDefault(file, 0L)).sum();
  }

  int runCount() {
    return runs.size();
  }

  /** The number of stages for which this replica has every file. */
  int completeStages() {
    return Math.min(firstMissingRun(), firstMissingStageFile());
  }

  /** Runs come first among the files of one stage, because lookups need them. */
  ForestFileId firstMissing() {
    int run = firstMissingRun();
    int stage = firstMissingStageFile();
    return run <= stage
        ? ForestFileId.ofStage(generation, partition, ForestFileId.Kind.RUN, run)
        : ForestFileId.ofStage(generation, partition, ForestFileId.Kind.STAGE, stage);
  }

  /** Whether this replica has had files of that stage or a later one, since it was opened. */
  boolean hasReached(int stage) {
    return stage < stagesEverHeld;
  }

  Optional<ForestFileId> containing(ForestFileId wanted) {
    Optional<ForestFileId> nearest =
        wanted.kind() == ForestFileId.Kind.STAGE
            ? Optional.of(wanted).filter(sizes::containsKey)
            : Optional.ofNullable(runs.floorEntry(wanted.from())).map(run -> run.getValue().id());
    return nearest.filter(file -> file.contains(wanted));
  }

  /** Adds a finished file, and deletes the runs that it makes redundant. */
  void add(ForestFileId file) {
    stagesEverHeld = Math.max(stagesEverHeld, file.to());
    Optional<ForestFileId> known = containing(file);
    if (known.isPresent()) {
      if (!known.get().equals(file)) {
        ForestFolders.delete(path(file));
      }
      return;
    }
    if (file.kind() == ForestFileId.Kind.STAGE) {
      stageFiles.set(file.from() / partitions);
    } else {
      DirectoryRun run;
      try {
        run = new DirectoryRun(path(file), file, filters);
      } catch (CorruptPageException damage) {
        warn(damage);
        ForestFolders.delete(path(file));
        return;
      }
      runsIn(file).forEach(this::remove);
      runs.put(file.from(), run);
    }
    sizes.put(file, ForestFolders.size(path(file)));
  }

  /** Deletes a damaged file, which leaves a gap for the replica to fill. */
  void discard(CorruptPageException damage) {
    if (sizes.containsKey(damage.file())) {
      warn(damage);
      remove(damage.file());
    }
  }

  private List<ForestFileId> runsIn(ForestFileId range) {
    return runs.subMap(range.from(), range.to()).values().stream().map(DirectoryRun::id).toList();
  }

  /** The narrowest run that several of the present ones make up. */
  Optional<Merge> nextMerge() {
    int end = firstMissingRun();
    return runs.headMap(end).values().stream()
        .map(DirectoryRun::id)
        .map(
            run -> {
              int width = MERGE_WIDTH * (run.to() - run.from());
              int from = run.from() / width * width;
              return new ForestFileId(generation, partition, run.kind(), from, from + width);
            })
        .filter(merged -> merged.to() <= end)
        .min(Comparator.comparingInt(merged -> merged.to() - merged.from()))
        .map(merged -> new Merge(merged, runsIn(merged)));
  }

  void lookUp(long[] labels, int[] places, StageLookupRange range, LabelLookupResults found) {
    if (firstMissingRun() < range.to()) {
      throw RpcException.declined("this replica of partition " + partition + " is behind");
    }
    NavigableMap<Integer, DirectoryRun> candidates = runs.headMap(range.to(), false);
    for (DirectoryRun run : (range.oldest() ? candidates : candidates.descendingMap()).values()) {
      if (run.id().to() > range.from()) {
        run.lookUp(labels, places, range, found);
      }
    }
  }

  void close() {
    runs.values().forEach(DirectoryRun::close);
    runs.clear();
    stageFiles.clear();
    sizes.clear();
  }

  private int firstMissingRun() {
    int stage = 0;
    for (DirectoryRun run = runs.get(0); run != null; run = runs.get(stage)) {
      stage = run.id().to();
    }
    return stage;
  }

  private int firstMissingStageFile() {
    return stageFiles.nextClearBit(0) * partitions + partition;
  }

  private void remove(ForestFileId file) {
    if (file.kind() == ForestFileId.Kind.STAGE) {
      stageFiles.clear(file.from() / partitions);
    } else {
      requireNonNull(runs.remove(file.from())).close();
    }
    sizes.remove(file);
    ForestFolders.delete(path(file));
  }

  private static void warn(CorruptPageException damage) {
    LOG.warn("The forest's file {}; it will be copied from another replica", damage.getMessage());
  }
}
