package io.ringstream.shard.store;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;

import io.ringstream.platform.disk.CorruptFileException;
import io.ringstream.platform.disk.DurableFiles;
import io.ringstream.platform.os.PageCache;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Names the files of one store, recovers them after a crash, and removes them. */
final class SegmentDirectory {
  private static final Logger LOG = LoggerFactory.getLogger(SegmentDirectory.class);
  private static final String OPEN_SEGMENT = "open";
  private static final String OPEN_SIDE = "open-side";

  private final Path path;
  private final AtomicLong lastSerial = new AtomicLong();
  private final AtomicLong lastDraft = new AtomicLong();
  private final RecentTimes arrivals = new RecentTimes();
  private final Set<Path> damaged = ConcurrentHashMap.newKeySet();

  SegmentDirectory(Path path) {
    this.path = path;
  }

  Path path() {
    return path;
  }

  /** Deletes what a crash left, and lists, in order, the segments that start before an end. */
  List<ClosedSegment> recover(long end) {
    DurableFiles.createDirectories(path);
    // A merged file's name must be durable before the files that it replaces are deleted.
    sync();
    var found = new ArrayList<ClosedSegment>();
    for (Path file : list()) {
      SegmentName name = SegmentName.of(file).orElse(null);
      if (name != null && name.from() < end) {
        inspect(file, name, found);
      } else if (name != null || isUnfinished(file)) {
        delete(file);
      } else if (file.toString().endsWith(DamagedSegment.SUFFIX)) {
        damaged.add(file);
      }
    }
    // A new file must not take a damaged one's name, and later its place.
    damagedSegments().forEach(old -> lastSerial.accumulateAndGet(old.name().serial(), Math::max));
    List<ClosedSegment> segmentSet = keepNewest(found);
    deleteUnusedCompanions(segmentSet);
    sync();
    return segmentSet;
  }

  SegmentWriter startOpenSegment(long from) {
    return new SegmentWriter(
        path.resolve(OPEN_SEGMENT),
        path.resolve(OPEN_SIDE),
        SegmentSummary.startingAt(from, false),
        arrivals);
  }

  void evictOpenSegment() {
    PageCache.evict(path.resolve(OPEN_SEGMENT));
    PageCache.evict(path.resolve(OPEN_SIDE));
  }

  void deleteOpenSegment() {
    delete(path.resolve(OPEN_SEGMENT));
    delete(path.resolve(OPEN_SIDE));
  }

  SegmentWriter startTemporaryFile(SegmentSummary empty) {
    return new SegmentWriter(nextDraft(), nextDraft(), empty, new RecentTimes());
  }

  Path nextDraft() {
    return path.resolve("draft-" + lastDraft.incrementAndGet() + DurableFiles.TEMPORARY_SUFFIX);
  }

  /** Makes all later serials higher than that one, and returns the highest so far. */
  long raiseSerial(long least) {
    return lastSerial.accumulateAndGet(least, Math::max);
  }

  long nextSerial() {
    return lastSerial.incrementAndGet();
  }

  /** Gives a finished file its name, which is durable once {@link #sync} is called. */
  void admit(SegmentWriter finished, ClosedSegment segment) {
    finished.moveInto(path, segment.name());
  }

  /** Gives a segment's main file the name of its successor, which shares that file. */
  void renameMainFile(ClosedSegment segment, ClosedSegment successor) {
    try {
      Files.move(fileOf(segment), fileOf(successor), ATOMIC_MOVE);
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot rename " + fileOf(segment), e);
    }
  }

  Path fileOf(ClosedSegment segment) {
    return segment.name().in(path);
  }

  Path sideFileOf(ClosedSegment segment) {
    return segment.name().sideIn(path);
  }

  Path summaryOf(ClosedSegment segment) {
    return segment.name().summaryIn(path);
  }

  void deleteSummaryOf(ClosedSegment segment) {
    delete(summaryOf(segment));
  }

  void delete(ClosedSegment segment) {
    deleteSummaryOf(segment);
    delete(fileOf(segment));
    delete(sideFileOf(segment));
  }

  /** Quarantines a damaged file, and keeps it: there may be no other replica to replace it. */
  void condemn(ClosedSegment segment, CorruptFileException damage) {
    deleteSummaryOf(segment);
    Path file = fileOf(segment);
    // Another segment's chunks are sound, but are not this one's links.
    condemn(file, isAnother(file, segment) ? ".0" : "", damage);
  }

  private static boolean isAnother(Path file, ClosedSegment expected) {
    try (SegmentFile found = SegmentFile.open(file)) {
      return !found.readFooter().contents().equals(expected.main().contents());
    } catch (CorruptFileException _) {
      return false;
    }
  }

  /** {@code limit} is that of a {@link DamagedSegment}, as it stands in the name. */
  private void condemn(Path file, String limit, CorruptFileException damage) {
    LOG.warn("{}. Its links must come from another replica.", damage.getMessage());
    if (!Files.exists(file)) {
      SegmentName.of(file).ifPresent(name -> delete(name.sideIn(path)));
      return;
    }
    Path aside = file.resolveSibling(file.getFileName() + limit + DamagedSegment.SUFFIX);
    LOG.warn("Until they do, it is kept as {}.", aside);
    keepAs(file, aside);
  }

  private void keepAs(Path file, Path aside) {
    try {
      Files.move(file, aside, REPLACE_EXISTING);
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot set aside " + file, e);
    }
    damaged.add(aside);
  }

  /** The files that {@link #condemn} has kept, less any that an operator has removed. */
  List<Path> damagedFiles() {
    return damaged.stream().filter(Files::exists).toList();
  }

  /** Consecutive sound chunks of a damaged file, from the start of a span on, or none. */
  List<StoredChunk> readDamaged(PositionRange span, int maxLinks) {
    return damagedSegments().stream()
        .map(segment -> segment.read(span, maxLinks))
        .filter(chunks -> !chunks.isEmpty())
        .findFirst()
        .orElse(List.of());
  }

  LongStream damagedBlockStarts() {
    return damagedSegments().stream().flatMapToLong(DamagedSegment::blockStarts);
  }

  boolean damagedMayHold(PositionRange span) {
    return damagedSegments().stream()
        .anyMatch(
            segment -> segment.name().from() < span.to() && segment.mayReachBeyond(span.from()));
  }

  /** The log may put other links at positions beyond the snapshot, so no damaged file gives any. */
  void distrustDamagedBeyond(long end) {
    damagedSegments().forEach(segment -> limit(segment, end));
  }

  /** Reads no more links from the damaged files that start before that position. */
  void distrustDamagedBefore(long end) {
    damagedSegments().stream()
        .filter(segment -> segment.name().from() < end)
        .forEach(segment -> limit(segment, 0));
  }

  private void limit(DamagedSegment segment, long end) {
    if (segment.mayReachBeyond(end)) {
      LOG.info("{} is now kept as {}", segment.path(), segment.limitedTo(end));
      keepAs(segment.path(), segment.limitedTo(end));
      sync();
    }
  }

  private List<DamagedSegment> damagedSegments() {
    return damagedFiles().stream()
        .sorted()
        .flatMap(file -> DamagedSegment.of(file).stream())
        .toList();
  }

  long damagedBytes() {
    long bytes = 0;
    for (Path file : damaged) {
      try {
        bytes += Files.size(file);
      } catch (IOException _) {
        // An operator has removed it, or it is too damaged to count.
      }
    }
    return bytes;
  }

  /** Deletes those damaged files, and the side files of all that are gone, whoever removed them. */
  void deleteDamaged(List<Path> files) {
    files.forEach(SegmentDirectory::delete);
    List<Path> gone = damaged.stream().filter(Files::notExists).toList();
    if (!gone.isEmpty()) {
      List<Path> needed = damagedSegments().stream().map(DamagedSegment::sidePath).toList();
      gone.stream()
          .flatMap(file -> DamagedSegment.of(file).stream())
          .map(DamagedSegment::sidePath)
          .filter(side -> !needed.contains(side))
          .forEach(SegmentDirectory::delete);
      sync();
      gone.forEach(damaged::remove);
    }
  }

  boolean keepsDamaged() {
    return !damaged.isEmpty();
  }

  void sync() {
    DurableFiles.syncDirectory(path);
  }

  private void inspect(Path file, SegmentName name, List<ClosedSegment> sound) {
    lastSerial.accumulateAndGet(name.serial(), Math::max);
    try (SegmentFile segment = SegmentFile.open(file)) {
      SegmentFile.Footer footer = segment.readFooter();
      sound.add(
          new ClosedSegment(
              name.serial(), footer, footer.hasSide() ? sideFooter(name, footer) : null));
    } catch (CorruptFileException damage) {
      condemn(file, "", damage);
    }
  }

  private SegmentFile.Footer sideFooter(SegmentName name, SegmentFile.Footer main)
      throws CorruptFileException {
    try (SegmentFile side = SegmentFile.open(name.sideIn(path))) {
      SegmentFile.Footer footer = side.readFooter();
      if (!footer.contents().span().equals(main.contents().span())) {
        throw side.damaged("it belongs to another segment");
      }
      return footer;
    }
  }

  /** Side files and summaries. */
  private void deleteUnusedCompanions(List<ClosedSegment> kept) {
    var needed = new HashSet<Path>();
    kept.forEach(segment -> needed.addAll(List.of(sideFileOf(segment), summaryOf(segment))));
    damagedSegments().forEach(segment -> needed.add(segment.sidePath()));
    list().stream()
        .filter(
            file ->
                SegmentFile.isSideFile(file)
                    || file.toString().endsWith(SegmentName.SUMMARY_SUFFIX))
        .filter(file -> !needed.contains(file))
        .forEach(SegmentDirectory::delete);
  }

  /** Finishes any replacement that a crash interrupted, by deleting the files it replaced. */
  private List<ClosedSegment> keepNewest(List<ClosedSegment> found) {
    found.sort(Comparator.comparingLong(ClosedSegment::serial).reversed());
    var kept = new TreeMap<Long, ClosedSegment>();
    for (ClosedSegment segment : found) {
      Map.Entry<Long, ClosedSegment> nearest = kept.lowerEntry(segment.span().to());
      if (nearest != null && nearest.getValue().span().overlaps(segment.span())) {
        delete(segment);
      } else {
        kept.put(segment.span().from(), segment);
      }
    }
    return List.copyOf(kept.values());
  }

  private List<Path> list() {
    try (Stream<Path> files = Files.list(path)) {
      return files.toList();
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot list " + path, e);
    }
  }

  private static boolean isUnfinished(Path file) {
    return file.endsWith(OPEN_SEGMENT)
        || file.endsWith(OPEN_SIDE)
        || file.toString().endsWith(DurableFiles.TEMPORARY_SUFFIX);
  }

  private static void delete(Path file) {
    try {
      Files.deleteIfExists(file);
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot delete " + file, e);
    }
  }
}
