package io.ringstream.directory;

import static java.util.Objects.requireNonNull;

import io.ringstream.forest.SortedRun;
import io.ringstream.forest.file.ForestFileId;
import java.util.List;
import java.util.Optional;
import java.util.SequencedCollection;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * A partition's open runs of one kind, apart from the base.
 *
 * <p>A run covers 1, 4, 16, … stages and begins at a multiple of that number, counted from the
 * first stage after the base. Two runs therefore never overlap unless one contains the other, even
 * if different replicas merged them. That lets a replica fill any gap with whatever run another
 * replica has there.
 */
final class RunSeries<R extends SortedRun> {
  private static final int MERGE_WIDTH = 4;

  private final int firstStage;
  private final Function<ForestFileId, R> opener;
  private final TreeMap<Integer, R> runs = new TreeMap<>();

  RunSeries(int firstStage, Function<ForestFileId, R> opener) {
    this.firstStage = firstStage;
    this.opener = opener;
  }

  int count() {
    return runs.size();
  }

  /** The first stage that no run has. */
  int firstMissing() {
    int stage = firstStage;
    for (R run = runs.get(stage); run != null; run = runs.get(stage)) {
      stage = run.id().to();
    }
    return stage;
  }

  Optional<ForestFileId> containing(ForestFileId wanted) {
    return Optional.ofNullable(runs.floorEntry(wanted.from()))
        .map(run -> run.getValue().id())
        .filter(file -> file.contains(wanted));
  }

  /** Opens a run. Only if that succeeds are the runs that it contains given to {@code remover}. */
  void add(ForestFileId file, Consumer<ForestFileId> remover) {
    R run = opener.apply(file);
    within(file).forEach(remover);
    runs.put(file.from(), run);
  }

  void remove(ForestFileId file) {
    requireNonNull(runs.remove(file.from())).close();
  }

  /** The runs that begin before that stage, oldest first. */
  SequencedCollection<R> before(int stage) {
    return runs.headMap(stage, false).sequencedValues();
  }

  /**
   * The runs that several of the present ones make up. One may come several times.
   *
   * @param sparingly leaves out every other size, which halves the work and leaves more runs
   */
  Stream<ForestFileId> mergeable(boolean sparingly) {
    int end = firstMissing();
    return before(end).stream()
        .map(SortedRun::id)
        .map(
            run -> {
              boolean skips = sparingly && Integer.numberOfTrailingZeros(run.stages()) % 4 == 0;
              int width = (skips ? MERGE_WIDTH : 1) * MERGE_WIDTH * run.stages();
              int from = firstStage + (run.from() - firstStage) / width * width;
              return new ForestFileId(
                  run.generation(), run.partition(), run.kind(), from, from + width);
            })
        .filter(merged -> merged.to() <= end);
  }

  List<ForestFileId> within(ForestFileId range) {
    return runs.subMap(range.from(), range.to()).values().stream().map(SortedRun::id).toList();
  }

  void close() {
    runs.values().forEach(SortedRun::close);
    runs.clear();
  }
}
