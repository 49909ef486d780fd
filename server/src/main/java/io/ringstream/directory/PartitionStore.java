package io.ringstream.directory;

import io.ringstream.forest.BloomFilterCache;
import io.ringstream.forest.DirectoryRun;
import io.ringstream.forest.LabelLookupResults;
import io.ringstream.forest.NameLookupResults;
import io.ringstream.forest.NameRun;
import io.ringstream.forest.SortedRun;
import io.ringstream.forest.StageLookupRange;
import io.ringstream.forest.file.CorruptPageException;
import io.ringstream.forest.file.ForestFileId;
import io.ringstream.forest.file.ForestFileId.Kind;
import io.ringstream.forest.file.ForestLayout;
import io.ringstream.metadata.DirectoryAssignment.Retired;
import io.ringstream.platform.disk.DurableFiles;
import io.ringstream.platform.rpc.RpcException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedCollection;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The files of one replica of one partition: its part of the base, its runs, and the stage files
 * that belong to it. The folder is the only record of what the replica has.
 *
 * <p>It is not thread-safe; {@link LocalPartitions} guards it.
 */
final class PartitionStore {
  private static final Logger LOG = LoggerFactory.getLogger(PartitionStore.class);

  private final long generation;
  private final int partition;
  private final ForestLayout layout;
  private final Path folder;
  private final RunSeries<DirectoryRun> runs;
  private final RunSeries<NameRun> nameRuns;

  /** It has one run at most, so the base is never merged. */
  private final RunSeries<NameRun> baseNames;

  private final ProvisionalFiles provisional;
  private final Map<ForestFileId, Long> sizes = new LinkedHashMap<>();
  private Retired retired = new Retired(0, 0);
  private long ringEpoch;
  private int stagesEverHeld;
  private boolean isStandby;

  /** At least this many stages are complete. */
  private int knownComplete;

  // Every tick and report asks for these, and they change only with the files.
  private @Nullable ForestFileId firstMissing;
  private boolean mayHaveMerge;

  /**
   * The inputs are named together with the output. A lookup may discard one at any time, and the
   * merge must then fail: a run that lacked one input's entries would give wrong answers.
   */
  record Merge(ForestFileId output, List<ForestFileId> inputs) {}

  PartitionStore(
      long generation, int partition, ForestLayout layout, Path folder, BloomFilterCache filters) {
    this.generation = generation;
    this.partition = partition;
    this.layout = layout;
    this.folder = folder;
    this.runs =
        new RunSeries<>(layout.firstLiveStage(), id -> new DirectoryRun(path(id), id, filters));
    this.nameRuns =
        new RunSeries<>(layout.firstLiveStage(), id -> new NameRun(path(id), id, filters));
    this.baseNames = new RunSeries<>(0, id -> new NameRun(path(id), id, filters));
    this.provisional = new ProvisionalFiles(folder);
    DurableFiles.createDirectories(folder);
    for (Path file : ForestFolders.list(folder)) {
      String name = file.getFileName().toString();
      ForestFileId.parse(generation, partition, name)
          .ifPresentOrElse(
              this::add,
              () ->
                  ProvisionalFiles.parse(generation, partition, name)
                      .ifPresentOrElse(provisional::add, () -> ForestFolders.delete(file)));
    }
  }

  Path path(ForestFileId file) {
    return folder.resolve(file.name());
  }

  ProvisionalFiles provisional() {
    return provisional;
  }

  /** All but the provisional files. */
  List<ForestFileId> files() {
    return List.copyOf(sizes.keySet());
  }

  long bytes() {
    return provisional.bytes() + sizes.values().stream().mapToLong(Long::longValue).sum();
  }

  long bytes(List<ForestFileId> files) {
    return files.stream().mapToLong(file -> sizes.getOrDefault(file, 0L)).sum();
  }

  /** The most runs that one lookup searches, apart from the base. */
  int runCount() {
    return Math.max(runs.count(), nameRuns.count());
  }

  /** The number of stages for which this replica has every file, and none is provisional. */
  int completeStages() {
    while (firstMissing == null && missingOf(knownComplete).findAny().isEmpty()) {
      knownComplete++;
    }
    return knownComplete;
  }

  /** The provisional files of the present ring epoch are not missing. */
  ForestFileId firstMissing() {
    if (firstMissing == null) {
      int stage = completeStages();
      while (missingOf(stage).allMatch(this::has)) {
        stage++;
      }
      firstMissing = missingOf(stage).filter(file -> !has(file)).findFirst().orElseThrow();
    }
    return firstMissing;
  }

  /** Whether it has that file, for good or in the present ring epoch. */
  boolean has(ForestFileId file) {
    return containing(file).isPresent()
        || provisional.has(new ProvisionalFiles.Key(ringEpoch, file));
  }

  /** Whether this replica has had files of that stage or a later one, since it was opened. */
  boolean hasReached(int stage) {
    return stage < stagesEverHeld;
  }

  Optional<ForestFileId> containing(ForestFileId wanted) {
    return sizes.containsKey(wanted)
        ? Optional.of(wanted)
        : seriesOf(wanted).flatMap(series -> series.containing(wanted));
  }

  /** Adds a finished file, and deletes the runs that it makes redundant. */
  void add(ForestFileId file) {
    add(file, ForestFolders::delete);
  }

  /** The same, but {@code deleter} gets those runs. */
  void add(ForestFileId file, Consumer<Path> deleter) {
    noteChange();
    stagesEverHeld = Math.max(stagesEverHeld, file.to());
    Optional<ForestFileId> known = containing(file);
    if (known.isPresent()) {
      if (!known.get().equals(file)) {
        ForestFolders.delete(path(file));
      }
      return;
    }
    try {
      seriesOf(file).ifPresent(series -> series.add(file, run -> deleter.accept(forget(run))));
      sizes.put(file, ForestFolders.size(path(file)));
    } catch (CorruptPageException damage) {
      warn(damage);
      ForestFolders.delete(path(file));
    }
  }

  /** Adds a finished file that is at its provisional path. */
  void add(ProvisionalFiles.Key key) {
    provisional.add(key);
    follow(retired, ringEpoch);
  }

  /**
   * Applies one version of the metadata. What earlier ring epochs left unretired will never count.
   */
  void follow(Retired known, long presentEpoch) {
    accept(known);
    noteChange();
    ringEpoch = presentEpoch;
    provisional.all().stream()
        .filter(key -> key.ringEpoch() < ringEpoch)
        .forEach(provisional::remove);
  }

  /**
   * Gives the files that now count their lasting names. That needs no sync. The metadata names
   * their epoch until a later stage retires, and a replica syncs this folder when it stores that
   * stage.
   */
  void accept(Retired known) {
    retired = known.stages() > retired.stages() ? known : retired;
    for (ProvisionalFiles.Key key : provisional.all()) {
      if (key.ringEpoch() == known.ringEpoch() && key.file().to() <= known.stages()) {
        if (containing(key.file()).isEmpty() && Files.exists(provisional.path(key))) {
          ForestFolders.move(provisional.path(key), path(key.file()));
          add(key.file());
        }
        discard(key);
      }
    }
  }

  /** Deletes a damaged file, which leaves a gap for the replica to fill. */
  void discard(CorruptPageException damage) {
    if (sizes.containsKey(damage.file())) {
      warn(damage);
      ForestFolders.delete(forget(damage.file()));
    }
  }

  void discard(ProvisionalFiles.Key key) {
    noteChange();
    provisional.remove(key);
  }

  /** A standby gets no lookups, so it merges less. */
  void setStandby(boolean standby) {
    mayHaveMerge |= standby != isStandby;
    isStandby = standby;
  }

  /** The narrowest allowed run that several of the present ones make up. */
  Optional<Merge> nextMerge(Predicate<ForestFileId> isAllowed) {
    if (!mayHaveMerge) {
      return Optional.empty();
    }
    List<ForestFileId> possible =
        Stream.concat(nameRuns.mergeable(isStandby), runs.mergeable(isStandby)).toList();
    mayHaveMerge = !possible.isEmpty();
    return possible.stream()
        .filter(isAllowed)
        .min(Comparator.comparingInt(ForestFileId::stages))
        .map(merged -> new Merge(merged, seriesOf(merged).orElseThrow().within(merged)));
  }

  void lookUp(long[] labels, int[] places, StageLookupRange range, LabelLookupResults found) {
    requireStages(runs.firstMissing(), range.to());
    boolean includesBase = layout.isBase(range.from()) && !range.isEmpty();
    if (includesBase && range.oldest()) {
      base().lookUpAsStage(labels, places, found);
    }
    SequencedCollection<DirectoryRun> candidates = runs.before(range.to());
    for (DirectoryRun run : range.oldest() ? candidates : candidates.reversed()) {
      if (run.id().to() > range.from()) {
        run.lookUp(labels, places, range, found);
      }
    }
    if (includesBase && !range.oldest()) {
      base().lookUpAsStage(labels, places, found);
    }
  }

  /** A name is in one run only, so the largest come first. */
  void lookUpNames(long[] fingerprints, int[] places, int endEra, NameLookupResults found) {
    requireStages(nameRuns.firstMissing(), endEra);
    if (layout.hasBase() && endEra > 0) {
      base().lookUp(fingerprints, places, endEra, found);
    }
    nameRuns.before(endEra).forEach(run -> run.lookUp(fingerprints, places, endEra, found));
  }

  /** See {@link SortedRun#loadSomeFilters}. */
  boolean loadSomeFilters() {
    return Stream.of(runs, nameRuns, baseNames)
        .flatMap(series -> series.before(Integer.MAX_VALUE).stream())
        .anyMatch(SortedRun::loadSomeFilters);
  }

  void close() {
    Stream.of(runs, nameRuns, baseNames).forEach(RunSeries::close);
    sizes.clear();
  }

  private NameRun base() {
    requireStages(baseNames.count(), 1);
    return baseNames.before(1).getFirst();
  }

  private void requireStages(int present, int needed) {
    if (present < needed) {
      throw RpcException.declined("this replica of partition " + partition + " is behind");
    }
  }

  private Stream<ForestFileId> missingOf(int stage) {
    return layout.files(generation, partition, stage).stream()
        .filter(file -> containing(file).isEmpty());
  }

  private Optional<RunSeries<?>> seriesOf(ForestFileId file) {
    if (file.kind() == Kind.NAMES) {
      return Optional.of(layout.isBase(file.from()) ? baseNames : nameRuns);
    }
    return file.kind() == Kind.RUN ? Optional.of(runs) : Optional.empty();
  }

  private void noteChange() {
    firstMissing = null;
    mayHaveMerge = true;
  }

  private Path forget(ForestFileId file) {
    noteChange();
    seriesOf(file).ifPresent(series -> series.remove(file));
    sizes.remove(file);
    knownComplete = Math.min(knownComplete, file.from());
    return path(file);
  }

  private static void warn(CorruptPageException damage) {
    LOG.warn("The forest's file {}; it will be copied from another replica", damage.getMessage());
  }
}
