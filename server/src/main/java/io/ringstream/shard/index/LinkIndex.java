package io.ringstream.shard.index;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import io.ringstream.platform.disk.CorruptFileException;
import io.ringstream.platform.disk.DurableFiles;
import io.ringstream.shard.store.PositionRange;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The runs of one shard replica. The directory's listing is the only manifest. Runs may overlap,
 * after a crash or during a purge, and any run that covers a position is right about it.
 *
 * <p>A purge makes runs <em>obsolete</em>. They go on serving readers until the {@link Indexer} has
 * indexed their spans again from the purged segments.
 */
public final class LinkIndex implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(LinkIndex.class);

  private final Path directory;
  private final Set<IndexRun> unpublished = new HashSet<>();
  private volatile List<IndexRun> runs = List.of();
  private volatile Purge purge;
  private long lastSerial;
  private volatile boolean closed;

  /** The segments are purged {@code through} that job, and all runs through {@code doneThrough}. */
  private record Purge(int doneThrough, int through, Predicate<IndexRun> mayHoldDropped) {}

  /** Where to look for the links in a span: in that run, or else in every chunk. */
  public record Source(PositionRange span, @Nullable IndexRun run) {}

  /** What to do with a run's entries. */
  public interface Reading {
    void from(IndexRunCursor cursor) throws IOException;
  }

  /**
   * Opens or creates an index, reading only the runs' footers.
   *
   * @param end where the replica's links end; runs that reach beyond it are deleted
   * @param purgedThrough the last purge that the replica has completed
   */
  public LinkIndex(Path directory, long end, int purgedThrough) {
    this.directory = directory;
    purge = new Purge(purgedThrough, purgedThrough, _ -> false);
    DurableFiles.createDirectories(directory);
    // A merged run's name must be durable before its inputs are deleted.
    DurableFiles.syncDirectory(directory);
    var found = new ArrayList<IndexRun>();
    try (Stream<Path> files = Files.list(directory)) {
      for (Path file : files.sorted().toList()) {
        IndexRun run = describe(file);
        if (run == null || run.span().to() > end) {
          Files.delete(file);
        } else {
          found.add(run);
        }
      }
    } catch (IOException failure) {
      throw new UncheckedIOException("Cannot open " + directory, failure);
    }
    found.sort(Comparator.comparingLong(IndexRun::serial));
    found.forEach(this::add);
    lastSerial = found.isEmpty() ? 0 : found.getLast().serial();
    DurableFiles.syncDirectory(directory);
  }

  // For readers.

  /** The source for the positions from {@code position} on, as far as one source reaches. */
  public Source sourceAt(long position) {
    IndexRun best = null;
    long nextStart = Long.MAX_VALUE;
    for (IndexRun run : runs) {
      if (run.span().from() > position) {
        nextStart = run.span().from();
        break;
      }
      if (run.span().contains(position) && (best == null || run.span().to() > best.span().to())) {
        best = run;
      }
    }
    return new Source(
        new PositionRange(position, best == null ? nextStart : best.span().to()), best);
  }

  /** Reads a run. False if it has been replaced or is damaged: then ask for another source. */
  public boolean read(IndexRun run, Reading reading) {
    try (IndexRunFile file = open(run)) {
      reading.from(new IndexRunCursor(file));
      return true;
    } catch (IOException failure) {
      discard(run, failure);
      return false;
    }
  }

  /** How many of the positions before {@code end} are in no run. */
  public long unindexed(long end) {
    return holes(runs, end).stream().mapToLong(PositionRange::length).sum();
  }

  // For the replica's maintenance.

  /**
   * Declares that the segments are purged through that job, and returns how many positions are
   * still in obsolete runs. Once it has returned 0, no file here holds a dropped name.
   */
  public synchronized long purge(int through, Predicate<IndexRun> mayHoldDropped) {
    if (through > purge.through()) {
      Predicate<IndexRun> earlier = purge.mayHoldDropped();
      purge = new Purge(purge.doneThrough(), through, earlier.or(mayHoldDropped));
    }
    long left =
        Stream.concat(runs.stream(), unpublished.stream())
            .filter(this::isObsolete)
            .mapToLong(run -> run.span().length())
            .sum();
    if (left == 0 && !closed) {
      DurableFiles.syncDirectory(directory);
      purge = new Purge(purge.through(), purge.through(), _ -> false);
    }
    return left;
  }

  /** Deletes the obsolete runs without waiting for their replacements. */
  public synchronized void deleteObsolete() {
    runs.stream().filter(this::isObsolete).forEach(this::remove);
  }

  /** Deletes the runs over links that are about to change. No {@link Indexer} may be running. */
  public synchronized void deleteRunsIn(PositionRange span) {
    runs.stream().filter(run -> run.span().overlaps(span)).forEach(this::remove);
    DurableFiles.syncDirectory(directory);
  }

  /** No file is created or deleted after this, so the directory may be. */
  @Override
  public synchronized void close() {
    closed = true;
    runs = List.of();
  }

  // For the indexer.

  boolean isClosed() {
    return closed;
  }

  /** Returns the runs in the order of their first positions. */
  List<IndexRun> runs() {
    return runs;
  }

  boolean isObsolete(IndexRun run) {
    Purge now = purge;
    return Math.max(run.purgedThrough(), now.doneThrough()) < now.through()
        && now.mayHoldDropped().test(run);
  }

  /** The job through which the segments are purged. Call it before reading from them. */
  int purgedThrough() {
    return purge.through();
  }

  /** The last job through which a listed run is known to be purged. */
  synchronized int purgedThrough(IndexRun run) {
    return isObsolete(run) || !runs.contains(run)
        ? run.purgedThrough()
        : Math.max(run.purgedThrough(), purge.through());
  }

  synchronized long nextSerial() {
    return ++lastSerial;
  }

  /** The spans before {@code end} that none of those runs covers. */
  static List<PositionRange> holes(List<IndexRun> runs, long end) {
    var holes = new ArrayList<PositionRange>();
    long covered = 0;
    for (IndexRun run : runs) {
      if (covered < Math.min(end, run.span().from())) {
        holes.add(new PositionRange(covered, Math.min(end, run.span().from())));
      }
      covered = Math.max(covered, run.span().to());
    }
    if (covered < end) {
      holes.add(new PositionRange(covered, end));
    }
    return holes;
  }

  IndexRunFile open(IndexRun run) throws IOException {
    IndexRunFile file = IndexRunFile.open(fileOf(run));
    if (!file.run().equals(run)) {
      file.close();
      throw new CorruptFileException(fileOf(run), "another run has taken its place");
    }
    return file;
  }

  /** Starts a run's file, which must end in {@link #abandon} even if it has been published. */
  synchronized IndexRunWriter create(IndexRun run) throws IOException {
    if (closed || run.purgedThrough() < purge.through()) {
      throw new Superseded();
    }
    var writer = new IndexRunWriter(run, FileChannel.open(temporaryFileOf(run), CREATE_NEW, WRITE));
    unpublished.add(run);
    return writer;
  }

  /** Finishes a run, and deletes the runs that it makes redundant. */
  void publish(IndexRunWriter writer) throws IOException {
    writer.finish();
    synchronized (this) {
      if (closed) {
        throw new Superseded();
      }
      Files.move(temporaryFileOf(writer.run()), fileOf(writer.run()), ATOMIC_MOVE);
      unpublished.remove(writer.run());
      DurableFiles.syncDirectory(directory);
      add(writer.run());
    }
  }

  synchronized void abandon(IndexRunWriter writer) throws IOException {
    writer.close();
    if (!closed && unpublished.contains(writer.run())) {
      delete(temporaryFileOf(writer.run()));
      unpublished.remove(writer.run());
    }
  }

  /** Deletes a run that could not be read, unless it has been replaced meanwhile. */
  synchronized void discard(IndexRun run, IOException why) {
    if (runs.contains(run)) {
      LOG.warn("{} of the index is built again: {}", run.span(), why.getMessage());
      remove(run);
    }
  }

  long fileBytes(IndexRun run) throws IOException {
    return Files.size(fileOf(run));
  }

  /** The index was closed or purged while a run was being built for it. */
  static final class Superseded extends IOException {
    private static final long serialVersionUID = 1;
  }

  private void add(IndexRun added) {
    List<IndexRun> earlier = runs;
    runs =
        Stream.concat(earlier.stream(), Stream.of(added))
            .sorted(Comparator.comparingLong(run -> run.span().from()))
            .toList();
    List<PositionRange> toIndex =
        holes(runs.stream().filter(run -> !isObsolete(run)).toList(), Long.MAX_VALUE);
    for (IndexRun run : earlier) {
      boolean redundant =
          isObsolete(run)
              ? toIndex.stream().noneMatch(run.span()::overlaps)
              : added.span().covers(run.span()) && !isObsolete(added);
      if (redundant) {
        remove(run);
      }
    }
  }

  private void remove(IndexRun run) {
    runs = runs.stream().filter(other -> !other.equals(run)).toList();
    delete(fileOf(run));
  }

  private @Nullable IndexRun describe(Path file) throws IOException {
    if (!IndexRunFile.isRun(file)) {
      return null;
    }
    try (IndexRunFile opened = IndexRunFile.open(file)) {
      return opened.isCurrentVersion() && fileOf(opened.run()).equals(file) ? opened.run() : null;
    } catch (CorruptFileException damage) {
      LOG.warn("{}. That part of the index is built again.", damage.getMessage());
      return null;
    }
  }

  private Path fileOf(IndexRun run) {
    return directory.resolve(run.span().from() + "-" + run.serial() + IndexRunFile.SUFFIX);
  }

  private Path temporaryFileOf(IndexRun run) {
    return directory.resolve(run.serial() + DurableFiles.TEMPORARY_SUFFIX);
  }

  private static void delete(Path file) {
    try {
      Files.deleteIfExists(file);
    } catch (IOException failure) {
      throw new UncheckedIOException("Cannot delete " + file, failure);
    }
  }
}
