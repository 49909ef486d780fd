package io.ringstream.shard.store;

import io.ringstream.model.PackedChunk;
import io.ringstream.model.SplitChunk;
import io.ringstream.platform.disk.CorruptFileException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One replica of one shard's links: closed segments up to {@link #closedEnd}, then the open segment
 * up to {@link #end}. The open segment is never synced, because the shard's log holds the same
 * links until a snapshot, and the segment is closed before that.
 *
 * <p>Damage is never returned: a closed segment that is damaged or unreadable becomes a gap, and
 * damage to the open one shows in {@link #isOpenSegmentDamaged}. Any other failure of the disk is
 * an {@link UncheckedIOException}, after which the store must not be used.
 */
public final class LinkStore implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(LinkStore.class);
  private static final long SERIALS_PER_JOB = 1_000_000_000;
  private static final long MAX_VACANT_POSITIONS = 1 << 20;

  private final SegmentDirectory directory;
  private final SegmentSet closed;
  private final SummaryFiles summaries;
  private final SegmentRewriter rewriter;
  private final boolean predatesPurge;

  // Replaced under this object's lock, together with its file, so that readers see a matching pair.
  private volatile SegmentWriter open;

  // Readers share it. Closing waits for them, since the folder may be deleted next.
  private final ReadWriteLock use = new ReentrantReadWriteLock();
  private boolean isShut;
  private @Nullable SegmentPurge purge;
  private volatile boolean isMigrated;
  private volatile boolean isOpenSegmentDamaged;

  private LinkStore(SegmentDirectory directory, long end, PurgedFiles purged) {
    this.directory = directory;
    closed = new SegmentSet(directory, directory.recover(end));
    predatesPurge = end < purged.end() || !closed.segments().stream().allMatch(purged::covers);
    directory.raiseSerial(purged.lastSerial());
    summaries = new SummaryFiles(directory, closed);
    rewriter = new SegmentRewriter(directory, closed, summaries);
    MigratedMark.deleteIfUntrue(directory.path(), end, closed.segments());
    isMigrated = MigratedMark.isIn(directory.path());
    rewriter.trimTo(end);
    directory.distrustDamagedBeyond(end);
    open = directory.startOpenSegment(end);
  }

  /**
   * Opens or creates a store, reading only the segments' footers.
   *
   * @param end from the shard's last snapshot; all beyond it is removed, for the log to repeat
   */
  public static LinkStore open(Path directory, long end) {
    return open(directory, end, PurgedFiles.NONE);
  }

  /** The same, for a store that has been purged. See {@link #predatesPurge}. */
  public static LinkStore open(Path directory, long end, PurgedFiles purged) {
    return new LinkStore(new SegmentDirectory(directory), end, purged);
  }

  /** Frees the room of a closed store's open segment, which is never read again. */
  public static void deleteOpenSegment(Path directory) {
    new SegmentDirectory(directory).deleteOpenSegment();
  }

  // For the writing thread.

  /** Gives the next positions to a chunk's links, tentatively. */
  public void append(PackedChunk chunk) {
    open.append(StoredChunk.dense(open.nextPosition(), chunk));
  }

  /** Uses up one position for an empty batch, tentatively. */
  public void skip() {
    skipTo(open.nextPosition() + 1);
  }

  /** Leaves the positions before that one without links, tentatively. */
  public void skipTo(long end) {
    while (open.nextPosition() < end) {
      long from = open.nextPosition();
      open.append(
          StoredChunk.vacant(new PositionRange(from, Math.min(end, from + MAX_VACANT_POSITIONS))));
    }
  }

  /** Makes all tentative links visible to readers, and moves {@link #end} past them. */
  public void commit() {
    open.commit();
  }

  /** Discards all tentative links. Their positions will be reused. */
  public void abandon() {
    open.abandon();
  }

  /** Makes all up to {@link #end} durable. Nothing may be tentative. */
  public void closeSegment() {
    if (open.nextPosition() > closedEnd()) {
      restartAt(end());
    }
  }

  /**
   * Follows a snapshot from another replica: drops what is tentative, and leaves a gap up to it.
   */
  public void jumpTo(long end) {
    if (end < end()) {
      throw new IllegalArgumentException("Cannot jump back from " + end() + " to " + end);
    }
    abandon();
    restartAt(end);
  }

  /** Discards the open segment, as a crash would. Maintenance must have stopped. */
  @Override
  public void close() {
    use.writeLock().lock();
    try {
      isShut = true;
      open.close();
      if (purge != null) {
        purge.close();
      }
    } finally {
      use.writeLock().unlock();
    }
  }

  // For any thread.

  /** The position after the last one committed. */
  public long end() {
    return open.committedSpan().to();
  }

  /** Where the open segment starts. */
  public long closedEnd() {
    return open.committedSpan().from();
  }

  /** The committed size of the open segment. */
  public long openBytes() {
    return open.committedBytes();
  }

  /** The size of all segments, the open one too. */
  public long bytes() {
    return closed.bytes() + openBytes();
  }

  /** The size of the damaged files that are kept until their links are back. */
  public long damagedBytes() {
    return directory.damagedBytes();
  }

  /** Whether it holds the outcome of the jobs from before an upgrade. */
  public boolean isMigrated() {
    return isMigrated;
  }

  /** Whether it was opened with a segment, or at a snapshot, from before its last purge. */
  public boolean predatesPurge() {
    return predatesPurge;
  }

  /** Whether the store must be opened again, so that the log repeats the open segment's links. */
  public boolean isOpenSegmentDamaged() {
    return isOpenSegmentDamaged;
  }

  /** The closed segments, in order. */
  public List<SegmentInfo> segments() {
    return closed.segments().stream().map(ClosedSegment::describe).toList();
  }

  /** What must be fetched from another replica, in order. */
  public synchronized List<PositionRange> gaps() {
    return closed.gapsBefore(closedEnd());
  }

  /**
   * At least one chunk, and consecutive ones, from the start of a span on. The first may start
   * earlier and the last may end later. It stops at the span's end, a gap or {@link #end}, or once
   * the chunks hold {@code maxLinks} links or about 2 MB.
   *
   * @throws MissingLinksException if the span starts in a gap, or not before {@link #end}, or the
   *     store has been closed
   */
  public List<StoredChunk> read(PositionRange span, int maxLinks) {
    return read(span, maxLinks, _ -> true);
  }

  /** The same, but it may leave out the links of a main file that is not wanted. */
  public List<StoredChunk> read(
      PositionRange span, int maxLinks, Predicate<SegmentInfo> wantsMainFile) {
    var page = new ReadResultBuilder(span, maxLinks);
    use.readLock().lock();
    try {
      if (isShut) {
        throw new MissingLinksException(span.from());
      }
      do {
        readOneSegment(page, wantsMainFile);
      } while (!page.isFull() && page.position() < end());
    } catch (MissingLinksException missing) {
      if (page.chunks().isEmpty()) {
        throw missing;
      }
    } finally {
      use.readLock().unlock();
    }
    return page.chunks();
  }

  /** A hint that those ascending positions will be read. Returns how many of them it has taken. */
  public int readAhead(long[] positions) {
    use.readLock().lock();
    try {
      return isShut ? positions.length : closed.readAhead(positions);
    } catch (MissingLinksException _) {
      // They reach the open segment or a gap, which the read itself will report.
      return positions.length;
    } finally {
      use.readLock().unlock();
    }
  }

  /**
   * What can be told of the links from that position on without reading them.
   *
   * @throws MissingLinksException as {@link #read} does
   */
  public SegmentOutline outlineAt(long position) {
    PositionRange tail = open.committedSpan();
    return tail.contains(position)
        ? SegmentOutline.ofOpen(this, tail)
        : SegmentOutline.ofClosed(this, closed.at(position), summaries);
  }

  // For the maintenance thread.

  /** Works briefly on a segment that lacks a summary. False if none does. */
  public boolean summarizeSome() {
    return summaries.summarizeSome();
  }

  /**
   * Records that the links before {@code end} are migrated. No older damaged file is read again.
   */
  public void markMigrated(long end) {
    directory.distrustDamagedBefore(end);
    MigratedMark.write(directory.path(), end, closed.segments());
    isMigrated = true;
  }

  /**
   * Lists the segments, which are purged through that many jobs. The serials jump ahead with the
   * jobs, so that they also order the files from before and after a folder was emptied.
   */
  public PurgedFiles listPurged(int jobs, long end, Set<Long> otherFingerprints) {
    var fingerprints = new HashSet<>(otherFingerprints);
    closed.segments().forEach(segment -> fingerprints.add(segment.fingerprint()));
    return new PurgedFiles(end, directory.raiseSerial(jobs * SERIALS_PER_JOB), fingerprints);
  }

  /** Consecutive sound chunks of a damaged segment, from the start of a gap on, or none. */
  public List<StoredChunk> readDamaged(PositionRange gap) {
    return directory.readDamaged(gap, SetAsideLinks.MAX_LINKS);
  }

  /** The positions from which {@link #readDamaged} may give links again after some damage. */
  public LongStream damagedBlockStarts() {
    return directory.damagedBlockStarts();
  }

  /**
   * Writes a segment for a span in a gap, from another replica's chunks, which may reach beyond it.
   *
   * @throws IllegalArgumentException if it is not in a gap, or the chunks do not cover it
   */
  public void fill(PositionRange span, List<StoredChunk> chunks) {
    if (span.length() == 0 || gaps().stream().noneMatch(gap -> gap.covers(span))) {
      throw new IllegalArgumentException(span + " is not part of a gap");
    }
    rewriter.fill(span, chunks);
  }

  /** Leaves the start of a span in a gap without links, as much as one segment takes. */
  public void fillVacant(PositionRange span) {
    var part = span.within(new PositionRange(span.from(), span.from() + MAX_VACANT_POSITIONS));
    fill(part, List.of(StoredChunk.vacant(part)));
  }

  /**
   * Replaces a segment, all at once and durably, with one that lacks some rows. The function is
   * asked once about each chunk that has links, in order.
   *
   * @return false if there was nothing to drop, in which case nothing was written
   * @throws MissingLinksException if the segment is damaged, or has been merged since it was listed
   */
  public boolean rewrite(SegmentInfo segment, Function<StoredChunk, BitSet> rowsToDrop) {
    return replaceChunks(
        segment,
        chunk -> List.of(chunk.links() == 0 ? chunk : chunk.without(rowsToDrop.apply(chunk))));
  }

  /**
   * Like {@link #rewrite}, for any change that keeps each chunk's span. It is asked about empty
   * chunks too.
   */
  public boolean replaceChunks(
      SegmentInfo segment, Function<StoredChunk, List<StoredChunk>> change) {
    try (var rewrite = rewriter.startPurge(segment.span(), _ -> SegmentPurge.Reach.UNLIMITED)) {
      for (var chunk = rewrite.next(); chunk.isPresent(); chunk = rewrite.next()) {
        rewrite.replace(change.apply(chunk.get()));
      }
      return rewrite.finish() > 0;
    }
  }

  /**
   * Starts to drop or tag links of a segment. The last purge must have been closed.
   *
   * @param mayChange is asked about the main file, which is not read if it cannot change
   */
  public SegmentPurge startPurge(SegmentInfo segment, Predicate<SegmentInfo> mayChange) {
    purge =
        rewriter.startPurge(
            segment.span(),
            found ->
                mayChange.test(found.describeMainFile())
                    ? SegmentPurge.Reach.BOTH_FILES
                    : SegmentPurge.Reach.SIDE_FILE);
    return purge;
  }

  /** The newest segment of an earlier release that may have late links among the others. */
  public Optional<SegmentInfo> nextToConvert() {
    return closed.segments().reversed().stream()
        .filter(segment -> !segment.main().keepsLateLinksApart())
        .map(ClosedSegment::describe)
        .filter(
            old ->
                old.links() > 0
                    && old.latestMillis() - old.earliestMillis() > SplitChunk.LATE_MILLIS)
        .findFirst();
  }

  /** Writes a segment again with the same links, in the current format. */
  public void convert(SegmentInfo segment) {
    rewriter.repack(segment.span());
  }

  /** The size of the segments that {@link #compactOnce} would rewrite next. */
  public long bytesToCompact() {
    return CompactionPolicy.next(closed.segments()).stream()
        .flatMap(due -> segments().stream().filter(segment -> segment.span().overlaps(due)))
        .mapToLong(SegmentInfo::bytes)
        .sum();
  }

  /** Repacks one segment of small chunks, or merges a run of tiny ones. False if none is due. */
  public boolean compactOnce() {
    return rewriter.compactOnce();
  }

  /** Verifies every byte now stored for a segment. False if it found damage, and so made a gap. */
  public boolean scrub(SegmentInfo segment) {
    return rewriter.scrub(segment.span());
  }

  /** Verifies what is committed of the open segment. */
  public void scrubOpenSegment() {
    directory.evictOpenSegment();
    try (SegmentReader tail = openTail(closedEnd())) {
      while (tail != null && tail.hasNext()) {
        tail.nextParts();
      }
    } catch (CorruptFileException damage) {
      noteOpenDamage(damage);
    } catch (MissingLinksException _) {
      // The segment is empty.
    }
  }

  /**
   * Deletes the files of damaged segments, if other replicas have replaced all their links.
   *
   * @return false if any is left
   */
  public boolean discardDamaged() {
    // A file is listed only after its gap has opened, so the list must be read before the gaps.
    List<Path> files = directory.damagedFiles();
    directory.deleteDamaged(!files.isEmpty() && gaps().isEmpty() ? files : List.of());
    return !directory.keepsDamaged();
  }

  private void restartAt(long position) {
    SegmentWriter old = open;
    boolean isEmpty = old.nextPosition() == closedEnd();
    ClosedSegment segment = isEmpty ? null : old.finish(directory.nextSerial());
    synchronized (this) {
      if (segment != null) {
        directory.admit(old, segment);
        closed.put(segment);
      }
      old.close();
      open = directory.startOpenSegment(position);
    }
    directory.sync();
  }

  private void readOneSegment(ReadResultBuilder page, Predicate<SegmentInfo> wantsMainFile) {
    try (SegmentReader tail = openTail(page.position())) {
      if (tail == null) {
        closed.read(page.position(), wantsMainFile, page::addFrom);
      } else {
        page.addFrom(tail);
      }
    } catch (CorruptFileException damage) {
      noteOpenDamage(damage);
      throw new MissingLinksException(page.position());
    }
  }

  private void noteOpenDamage(CorruptFileException damage) {
    if (!isOpenSegmentDamaged) {
      isOpenSegmentDamaged = true;
      LOG.warn("{}; it is written again from the shard's log", damage.getMessage());
    }
  }

  /** A reader of the open segment, or null if the position comes before it. */
  private synchronized @Nullable SegmentReader openTail(long position) throws CorruptFileException {
    if (position >= end()) {
      throw new MissingLinksException(position);
    }
    return position < closedEnd() ? null : open.reader(position);
  }
}
