package io.ringstream.shard.index;

import io.ringstream.platform.disk.CorruptFileException;
import io.ringstream.shard.store.PositionRange;
import io.ringstream.shard.store.PurgedFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The runs of one shard replica. Runs may overlap, after a crash or a copy from another replica,
 * and any run that covers a position is right about it.
 *
 * <p>A purge makes runs <em>obsolete</em>. They go on serving readers while an {@link IndexPurge}
 * filters them. A run is <em>doubtful</em> if a {@link RunBinding} could not match it with the
 * stored links. Its names are then no proof of a link, and it is neither merged nor copied.
 */
public final class LinkIndex implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(LinkIndex.class);

  private final IndexDirectory directory;
  private final Set<RunDraft> drafts = new HashSet<>();
  private final Map<IndexRun, Integer> filteredThrough = new ConcurrentHashMap<>();
  private final Set<IndexRun> doubtful = ConcurrentHashMap.newKeySet();
  private final UnindexedChunks unindexedChunks = new UnindexedChunks();
  private final AwaitedCopies awaitedCopies = new AwaitedCopies();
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
  public LinkIndex(Path folder, long end, int purgedThrough) {
    directory = new IndexDirectory(folder);
    purge = new Purge(purgedThrough, purgedThrough, _ -> false);
    List<IndexRun> found = directory.recover(end);
    found.forEach(this::add);
    lastSerial = found.isEmpty() ? 0 : found.getLast().serial();
    directory.sync();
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
    try (IndexRunFile main = open(run, IndexLayer.MAIN);
        IndexRunFile late =
            run.layers().contains(IndexLayer.LATE) ? open(run, IndexLayer.LATE) : null) {
      reading.from(new IndexRunCursor(late == null ? List.of(main) : List.of(main, late)));
      return true;
    } catch (IOException failure) {
      discard(run, failure);
      return false;
    }
  }

  /** Whether the run may have names of links that are not stored, though no purge is due. */
  public boolean isDoubtful(IndexRun run) {
    return doubtful.contains(run) || !runs.contains(run);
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
        Stream.concat(runs.stream(), drafts.stream().map(RunDraft::run))
            .filter(this::isObsolete)
            .mapToLong(run -> run.span().length())
            .sum();
    if (left == 0 && !closed) {
      directory.sync();
      purge = new Purge(purge.through(), purge.through(), _ -> false);
    }
    return left;
  }

  /** Identifies the files of all runs, and of those that are being written. */
  public synchronized Set<Long> fingerprints() {
    var fingerprints = new HashSet<Long>();
    for (RunDraft draft : drafts) {
      draft.run().layers().forEach(layer -> fingerprints.add(draft.run().fingerprint(layer)));
    }
    for (IndexRun run : runs) {
      footersOf(run).forEach((layer, footer) -> fingerprints.add(footer.fingerprint(layer)));
    }
    return fingerprints;
  }

  /** Deletes each run with a file that the last purge replaced or deleted. Call it on opening. */
  public synchronized void deleteRunsOlderThan(PurgedFiles purged) {
    for (IndexRun run : runs) {
      footersOf(run)
          .forEach(
              (layer, footer) -> {
                if (footer.purgedThrough() < purge.doneThrough()
                    && !purged.covers(run.span(), footer.fingerprint(layer))) {
                  discard(
                      run,
                      new CorruptFileException(
                          fileOf(run, layer), "it is from before the last purge"));
                }
              });
    }
    directory.sync();
  }

  /** Deletes the runs over links that are about to change. No {@link Indexer} may be running. */
  public synchronized void deleteRunsIn(PositionRange span) {
    unindexedChunks.forget(span);
    runs.stream().filter(run -> run.span().overlaps(span)).forEach(this::remove);
    directory.sync();
  }

  /** Deletes all runs, and lets none be published that has been begun. */
  synchronized void deleteAll() {
    runs.forEach(this::remove);
    drafts.forEach(RunDraft::abandon);
    directory.sync();
  }

  /** No file is created or deleted after this, so the directory may be. */
  @Override
  public synchronized void close() {
    closed = true;
    runs = List.of();
  }

  /** Whether a purge waits for runs that another replica is filtering. That wait is bounded. */
  public boolean awaitsCopies() {
    return awaitedCopies.positions() > 0;
  }

  AwaitedCopies awaitedCopies() {
    return awaitedCopies;
  }

  UnindexedChunks unindexedChunks() {
    return unindexedChunks;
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
    return Math.max(filteredThrough.getOrDefault(run, run.purgedThrough()), now.doneThrough())
            < now.through()
        && now.mayHoldDropped().test(run);
  }

  /** Whether the purge may have dropped links of an obsolete run from that time on. */
  boolean mayHaveDroppedFrom(IndexRun run, long millis) {
    return purge
        .mayHoldDropped()
        .test(
            new IndexRun(
                run.serial(),
                run.span(),
                run.purgedThrough(),
                millis,
                run.latestMillis(),
                run.layout()));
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

  /** The runs that are purged at least that far, each marked with how far it is. */
  synchronized List<IndexRun> runsPurgedThrough(int jobs) {
    return runs.stream()
        .filter(run -> !isObsolete(run) && !isDoubtful(run))
        .map(run -> run.withPurgedThrough(purgedThrough(run)))
        .filter(run -> run.purgedThrough() >= jobs)
        .toList();
  }

  /** Ends a run's time as obsolete. */
  synchronized void notePurged(IndexRun run) {
    if (runs.contains(run)) {
      filteredThrough.put(run, purge.through());
      doubtful.remove(run);
    }
  }

  /** What is being merged from doubtful runs would hide them, and so is given up. */
  synchronized void setDoubtful(List<IndexRun> some, boolean isDoubtful) {
    if (!isDoubtful) {
      some.forEach(doubtful::remove);
      return;
    }
    var span = new PositionRange(some.getFirst().span().from(), some.getLast().span().to());
    runs.stream().filter(run -> run.span().overlaps(span)).forEach(doubtful::add);
    drafts.stream().filter(it -> it.run().span().overlaps(span)).forEach(RunDraft::abandon);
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

  IndexRunFile open(IndexRun run, IndexLayer layer) throws IOException {
    IndexRunFile file = IndexRunFile.open(fileOf(run, layer));
    if (!file.is(run, layer)) {
      file.close();
      throw new CorruptFileException(fileOf(run, layer), "another run has taken its place");
    }
    return file;
  }

  LinkCounts counts(IndexRun run, IndexLayer layer) throws IOException {
    try (IndexRunFile file = open(run, layer)) {
      return file.counts();
    }
  }

  /** The draft must be closed, even if it has been published. */
  synchronized RunDraft startDraft(IndexRun run) throws Superseded {
    if (closed || run.purgedThrough() < purge.through()) {
      throw new Superseded();
    }
    var draft = new RunDraft(this, run);
    drafts.add(draft);
    return draft;
  }

  /** Adds a run whose files are finished, and deletes the runs that it makes redundant. */
  synchronized void publish(RunDraft draft) throws IOException {
    if (closed || draft.isAbandoned()) {
      throw new Superseded();
    }
    directory.admit(draft);
    add(draft.run());
  }

  /** Puts a draft's files in place of a listed run's. Readers may see either, or one of each. */
  synchronized void replaceFiles(IndexRun run, RunDraft draft) throws IOException {
    if (!runs.contains(run)) {
      throw new Superseded();
    }
    directory.admit(draft);
  }

  synchronized void forget(RunDraft draft, Collection<Path> files) {
    deleteTemporaryFiles(files);
    drafts.remove(draft);
  }

  synchronized void deleteTemporaryFiles(Collection<Path> files) {
    if (!closed) {
      files.forEach(IndexDirectory::delete);
    }
  }

  void requireOpen() throws Superseded {
    if (closed) {
      throw new Superseded();
    }
  }

  /** Reads those runs whole, and deletes the damaged ones. */
  void discardDamaged(List<IndexRun> suspects) {
    for (IndexRun run : suspects) {
      try {
        for (IndexLayer layer : run.layers()) {
          open(run, layer).close();
          IndexRunFile.check(fileOf(run, layer));
        }
      } catch (IOException failure) {
        discard(run, failure);
      }
    }
  }

  /** Deletes a run that could not be read, unless it has been replaced meanwhile. */
  synchronized void discard(IndexRun run, Exception why) {
    if (runs.contains(run)) {
      LOG.warn("{} of the index is built again: {}", run.span(), why.getMessage());
      remove(run);
    }
  }

  synchronized long fileBytes(IndexRun run) throws IOException {
    if (!runs.contains(run)) {
      throw new Superseded();
    }
    long bytes = 0;
    for (Path file : filesOf(run)) {
      bytes += Files.size(file);
    }
    return bytes;
  }

  Path fileOf(IndexRun run, IndexLayer layer) {
    return directory.fileOf(run, layer);
  }

  List<Path> filesOf(IndexRun run) {
    return directory.filesOf(run);
  }

  Path nextTemporaryFile() {
    return directory.nextTemporaryFile();
  }

  /** The index was closed or purged while a run was being built for it. */
  static final class Superseded extends IOException {
    private static final long serialVersionUID = 1;
  }

  /** What each of a run's files says of itself. A run that cannot be read is deleted. */
  private Map<IndexLayer, IndexRun> footersOf(IndexRun run) {
    var footers = new EnumMap<IndexLayer, IndexRun>(IndexLayer.class);
    for (IndexLayer layer : run.layers()) {
      try (IndexRunFile file = open(run, layer)) {
        footers.put(layer, file.run());
      } catch (IOException failure) {
        discard(run, failure);
      }
    }
    return footers;
  }

  private void add(IndexRun added) {
    List<IndexRun> earlier = runs;
    runs =
        Stream.concat(earlier.stream(), Stream.of(added))
            .sorted(Comparator.comparingLong(run -> run.span().from()))
            .toList();
    unindexedChunks.forget(new PositionRange(0, added.span().to()));
    for (IndexRun run : earlier) {
      if (added.span().covers(run.span())
          || (added.span().overlaps(run.span()) && isCoveredByNewerRuns(run))) {
        remove(run);
      }
    }
    // The indexer and a copy may have been at work on the same links.
    if (runs.stream()
        .anyMatch(
            run -> !run.equals(added) && !run.isOutdated() && run.span().covers(added.span()))) {
      remove(added);
    }
  }

  private boolean isCoveredByNewerRuns(IndexRun run) {
    List<IndexRun> newer = runs.stream().filter(other -> other.serial() > run.serial()).toList();
    return holes(newer, Long.MAX_VALUE).stream().noneMatch(run.span()::overlaps);
  }

  private void remove(IndexRun run) {
    runs = runs.stream().filter(other -> !other.equals(run)).toList();
    filteredThrough.remove(run);
    doubtful.remove(run);
    filesOf(run).forEach(IndexDirectory::delete);
  }
}
