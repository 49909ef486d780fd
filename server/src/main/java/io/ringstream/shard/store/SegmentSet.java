package io.ringstream.shard.store;

import static java.util.Objects.requireNonNull;

import io.ringstream.platform.disk.CorruptFileException;
import io.ringstream.platform.disk.SyncGuard;
import io.ringstream.platform.os.PageCache;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The closed segments in use, in order and never overlapping. Any thread may call it.
 *
 * <p>A file is opened under the lock and only while it is listed, and deleted only once it is not.
 * So a reader never finds a file missing unless it is really lost.
 */
final class SegmentSet {
  private static final int CACHED_INDEXES = 16;

  /** What to do with one segment's chunks. */
  interface Reading {
    void from(SegmentReader reader) throws CorruptFileException;
  }

  private record Opened(ClosedSegment segment, SegmentFile file, @Nullable SegmentFile side) {}

  private record Indexes(ClosedSegment segment, BlockIndex main, @Nullable BlockIndex side) {}

  private final SegmentDirectory directory;
  private final List<ClosedSegment> segments;
  private final SequencedMap<Long, Indexes> indexBySerial =
      new LinkedHashMap<>(2 * CACHED_INDEXES, 0.75f, true);
  private volatile long bytes;

  SegmentSet(SegmentDirectory directory, List<ClosedSegment> segments) {
    this.directory = directory;
    this.segments = new ArrayList<>(segments);
    bytes = bytesOf(segments);
  }

  synchronized List<ClosedSegment> segments() {
    return List.copyOf(segments);
  }

  long bytes() {
    return bytes;
  }

  synchronized List<PositionRange> gapsBefore(long end) {
    var gaps = new ArrayList<PositionRange>();
    long covered = 0;
    for (ClosedSegment segment : segments) {
      if (covered < segment.contents().from()) {
        gaps.add(new PositionRange(covered, segment.contents().from()));
      }
      covered = segment.contents().to();
    }
    if (covered < end) {
      gaps.add(new PositionRange(covered, end));
    }
    return gaps;
  }

  /** The segment that holds a position, or else {@link MissingLinksException}. */
  synchronized ClosedSegment at(long position) {
    int place = countEndedBy(position);
    if (place == segments.size() || !segments.get(place).span().contains(position)) {
      throw new MissingLinksException(position);
    }
    return segments.get(place);
  }

  /** Lists a segment in place of all that it overlaps, and returns those, for deleting. */
  synchronized List<ClosedSegment> put(ClosedSegment segment) {
    int first = countEndedBy(segment.span().from());
    int last = first;
    while (last < segments.size() && segments.get(last).span().overlaps(segment.span())) {
      last++;
    }
    List<ClosedSegment> replaced = List.copyOf(segments.subList(first, last));
    segments.subList(first, last).clear();
    segments.add(first, segment);
    bytes = bytesOf(segments);
    return replaced;
  }

  /** Throws {@link MissingLinksException} if the segment has been replaced or found damaged. */
  void requireListed(ClosedSegment segment) {
    if (!at(segment.span().from()).equals(segment)) {
      throw new MissingLinksException(segment.span().from());
    }
  }

  /** Pairs a segment's main file with the side file of {@code changed}, which must be durable. */
  synchronized void replaceSide(ClosedSegment segment, ClosedSegment changed) {
    requireListed(segment);
    directory.renameMainFile(segment, changed);
    put(changed);
  }

  /**
   * Reads the segment that holds a position, from there on.
   *
   * @throws MissingLinksException if none does, or it turns out damaged, which makes it a gap
   */
  void read(long position, Reading reading) {
    read(position, _ -> true, reading);
  }

  /** The same, but only from the side file if there is one, and the main file is not wanted. */
  void read(long position, Predicate<SegmentInfo> wantsMainFile, Reading reading) {
    Opened opened = open(position);
    try (SegmentFile file = opened.file();
        SegmentFile side = opened.side()) {
      Indexes indexes = indexesOf(opened);
      var both =
          new SegmentReader(
              file.reader(indexes.main(), position),
              side == null ? null : side.reader(requireNonNull(indexes.side()), position));
      reading.from(
          side == null || wantsMainFile.test(opened.segment().describeMainFile())
              ? both
              : both.sideOnly());
    } catch (CorruptFileException damage) {
      condemn(opened.segment(), damage);
      throw new MissingLinksException(position);
    }
  }

  /**
   * Has the disk fetch the blocks at those ascending positions all at once. It keeps to a few
   * segments, whose indexes then stay cached, and returns how many of the positions it got through.
   */
  int readAhead(long[] positions) {
    var wanted = new LinkedHashMap<ClosedSegment, List<Long>>();
    int count = 0;
    for (; count < positions.length && wanted.size() < CACHED_INDEXES / 2; count++) {
      wanted.computeIfAbsent(at(positions[count]), _ -> new ArrayList<>()).add(positions[count]);
    }
    for (ClosedSegment segment : wanted.keySet()) {
      readIndexAhead(directory.fileOf(segment), segment.main());
      if (segment.side() != null) {
        readIndexAhead(directory.sideFileOf(segment), segment.side());
      }
    }
    wanted.values().forEach(some -> read(some.getFirst(), reader -> reader.readAhead(some)));
    return count;
  }

  List<StoredChunk> readDamaged(PositionRange span, int maxLinks) {
    return directory.readDamaged(span, maxLinks);
  }

  /** Where its segments begin, and the blocks of its damaged files. */
  LongStream starts() {
    return LongStream.concat(
        segments().stream().mapToLong(segment -> segment.span().from()),
        directory.damagedBlockStarts());
  }

  /** Whether a segment, or a damaged file, may have links in that span. */
  synchronized boolean mayHold(PositionRange span) {
    return segments.stream().anyMatch(segment -> segment.span().overlaps(span))
        || directory.damagedMayHold(span);
  }

  /** Turns a damaged segment into a gap, unless it has been replaced meanwhile. */
  synchronized void condemn(ClosedSegment segment, CorruptFileException damage) {
    if (segments.remove(segment)) {
      bytes = bytesOf(segments);
      // Under the lock, so that the file is gone before anyone sees the gap and fills it.
      directory.condemn(segment, damage);
      SyncGuard.rarely(directory::sync);
    }
  }

  synchronized void deleteIf(Predicate<PositionRange> isNeedless) {
    List<ClosedSegment> needless =
        segments.stream().filter(segment -> isNeedless.test(segment.span())).toList();
    segments.removeAll(needless);
    bytes = bytesOf(segments);
    needless.forEach(directory::delete);
  }

  private synchronized Opened open(long position) {
    ClosedSegment segment = at(position);
    SegmentFile main = null;
    try {
      main = SegmentFile.open(directory.fileOf(segment));
      return new Opened(
          segment,
          main,
          segment.side() == null ? null : SegmentFile.open(directory.sideFileOf(segment)));
    } catch (CorruptFileException damage) {
      if (main != null) {
        main.close();
      }
      condemn(segment, damage);
      throw new MissingLinksException(position);
    }
  }

  @SuppressWarnings("ReferenceEquality") // A new side file may have an equal footer.
  private Indexes indexesOf(Opened opened) throws CorruptFileException {
    long serial = opened.segment().serial();
    synchronized (this) {
      Indexes cached = indexBySerial.get(serial);
      if (cached != null && cached.segment() == opened.segment()) {
        return cached;
      }
    }
    ClosedSegment segment = opened.segment();
    var indexes =
        new Indexes(
            segment,
            readIndex(opened.file(), segment.main().contents()),
            opened.side() == null ? null : readIndex(opened.side(), segment.contents()));
    synchronized (this) {
      indexBySerial.put(serial, indexes);
      if (indexBySerial.size() > CACHED_INDEXES) {
        indexBySerial.pollFirstEntry();
      }
    }
    return indexes;
  }

  private static void readIndexAhead(Path file, SegmentFile.Footer footer) {
    try (var cache = new PageCache(file)) {
      cache.readAhead(footer.frameBytes(), footer.fileBytes() - footer.frameBytes());
    }
  }

  private static BlockIndex readIndex(SegmentFile file, SegmentSummary expected)
      throws CorruptFileException {
    SegmentFile.Footer footer = file.readFooter();
    if (!footer.contents().equals(expected)) {
      throw file.damaged("another segment has taken its place");
    }
    return file.readIndex(footer);
  }

  /** How many segments lie wholly before a position. */
  private int countEndedBy(long position) {
    int low = 0;
    int high = segments.size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (segments.get(middle).contents().to() <= position) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private static long bytesOf(List<ClosedSegment> segments) {
    return segments.stream().mapToLong(ClosedSegment::bytes).sum();
  }
}
