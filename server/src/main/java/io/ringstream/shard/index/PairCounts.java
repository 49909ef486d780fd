package io.ringstream.shard.index;

import com.google.common.collect.Sets;
import io.ringstream.shard.store.PositionRange;
import io.ringstream.shard.store.PurgedFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * For each window of a replica's positions, how many links its busy names have with each neighbour.
 * Readers count the links themselves wherever a window or a name is missing.
 *
 * <p>A window's late links have a file of their own, so that a cut of old links leaves the main
 * file usable. A purge deletes every file whose times it may touch, and the {@link PairCounter}
 * writes it again. The files have the format and the life cycle of index runs.
 */
public final class PairCounts implements AutoCloseable {
  /** The folders of the main files and of the late files, within a replica's. */
  public static final List<String> FOLDERS = List.of("pairs", "late-pairs");

  final LinkIndex main;
  final LinkIndex late;

  /**
   * The files of one window.
   *
   * @param late counts the links from before the main file's earliest time; null if it is missing
   */
  public record Window(IndexRun main, @Nullable IndexRun late) {}

  /** The links in one direction between a busy name and a neighbour. */
  public record Pair(
      String neighbor, boolean isOutgoing, int links, long firstMillis, long lastMillis) {}

  /**
   * Asks for a name's pairs, in the order of the neighbours' names.
   *
   * @param through the last neighbour that is wanted, or null for all
   * @param maxBytes about how much heap the pairs may take
   */
  public record Query(String name, String after, @Nullable String through, long maxBytes) {}

  /** If it is truncated, it still has every pair of its last neighbour. */
  public record Page(List<Pair> pairs, boolean isTruncated) {}

  /** Opens or creates the folders. The numbers are those that {@link LinkIndex} takes. */
  public PairCounts(Path replicaFolder, long end, int purgedThrough) {
    main = new LinkIndex(replicaFolder.resolve(FOLDERS.getFirst()), end, purgedThrough);
    late = new LinkIndex(replicaFolder.resolve(FOLDERS.getLast()), end, purgedThrough);
    deleteUnproven(main, purgedThrough);
    deleteUnproven(late, purgedThrough);
    for (Window window : windows()) {
      try {
        if (window.late() != null && window.late().serial() != lateSerialFor(window.main())) {
          late.deleteRunsIn(window.main().span());
        }
      } catch (IOException failure) {
        main.discard(window.main(), failure);
      }
    }
  }

  public List<IndexScrubber> newScrubbers() {
    return List.of(new IndexScrubber(main), new IndexScrubber(late));
  }

  /** See {@link LinkIndex#fingerprints}. */
  public Set<Long> fingerprints() {
    return Sets.union(main.fingerprints(), late.fingerprints());
  }

  /** See {@link LinkIndex#deleteRunsOlderThan}. */
  public void deleteFilesOlderThan(PurgedFiles purged) {
    main.deleteRunsOlderThan(purged);
    late.deleteRunsOlderThan(purged);
  }

  /** Returns the windows in order. They do not overlap. */
  public List<Window> windows() {
    return main.runs().stream().map(run -> new Window(run, lateFileOf(run.span()))).toList();
  }

  /** Empty if the name was not busy in that window, or the file is gone. */
  public Optional<Page> readMain(IndexRun file, Query query) {
    var page = new AtomicReference<Page>();
    main.read(file, cursor -> PairEntries.read(cursor, file, query).ifPresent(page::set));
    return Optional.ofNullable(page.get());
  }

  /** For a name that the window's main file has. Empty if the file is gone. */
  public Optional<Page> readLate(IndexRun file, Query query) {
    var page = new AtomicReference<>(new Page(List.of(), false));
    return late.read(file, cursor -> PairEntries.read(cursor, file, query).ifPresent(page::set))
        ? Optional.ofNullable(page.get())
        : Optional.empty();
  }

  /** Deletes the files that may count a dropped link. False while one is still being written. */
  public boolean purge(int through, Predicate<IndexRun> mayHoldDropped) {
    long left = 0;
    for (LinkIndex files : List.of(main, late)) {
      if (files.purge(through, mayHoldDropped) > 0) {
        files.runs().stream()
            .filter(files::isObsolete)
            .forEach(run -> files.deleteRunsIn(run.span()));
        left += files.purge(through, mayHoldDropped);
      }
    }
    return left == 0;
  }

  /** Call it once jobs have been purged a second time, since the first may have missed links. */
  public void deleteAll() {
    main.deleteAll();
    late.deleteAll();
  }

  /** A late file fits only the main file that it was counted for, so its serial names that one. */
  long lateSerialFor(IndexRun mainFile) throws IOException {
    long fingerprint =
        PurgedFiles.fingerprint(
            mainFile.fingerprint(IndexLayer.MAIN), mainFile.serial(), main.fileBytes(mainFile));
    // A serial has at most 18 digits.
    return fingerprint >>> Byte.SIZE;
  }

  /** Deletes the files over links that are missing, or are about to be counted again. */
  void deleteIn(PositionRange span) {
    for (LinkIndex files : List.of(main, late)) {
      if (files.runs().stream().anyMatch(run -> run.span().overlaps(span))) {
        files.deleteRunsIn(span);
      }
    }
  }

  @Override
  public void close() {
    main.close();
    late.close();
  }

  /**
   * Only the record of purges vouches for these files. An earlier release may have listed one there
   * on trust, and a record that is behind a file has been taken back.
   */
  private static void deleteUnproven(LinkIndex files, int purgedThrough) {
    for (IndexRun file : files.runs()) {
      try {
        if (file.purgedThrough() > purgedThrough
            || (purgedThrough > 0 && PairFileWriter.isOfEarlierRelease(files, file))) {
          files.deleteRunsIn(file.span());
        }
      } catch (IOException failure) {
        files.discard(file, failure);
      }
    }
  }

  private @Nullable IndexRun lateFileOf(PositionRange span) {
    IndexRun run = late.sourceAt(span.from()).run();
    return run != null && run.span().equals(span) ? run : null;
  }
}
