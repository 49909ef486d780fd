package io.ringstream.shard.store;

import com.google.common.collect.Iterables;
import java.io.UncheckedIOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The {@link SummaryFile} of each closed segment. Any thread may read, and the maintenance thread
 * writes. A file goes with its segment, so it keeps no word of a link that has been purged.
 */
final class SummaryFiles {
  /** A reader goes through the segments in order, and looks at the edges of their neighbours. */
  private static final int CACHED = 4;

  private static final int VERIFIED_PER_STEP = 64;
  private static final int LINKS_PER_STEP = 1 << 18;

  private final SegmentDirectory directory;
  private final SegmentSet segments;
  private final SequencedMap<ClosedSegment, SummaryFile> cache =
      new LinkedHashMap<>(2 * CACHED, 0.75f, true);

  /** The serials of the segments whose files were sound when they were last written or read. */
  private final Set<Long> sound = ConcurrentHashMap.newKeySet();

  private @Nullable Unfinished unfinished;

  private record Unfinished(ClosedSegment segment, SummaryDraft draft, long reached) {}

  SummaryFiles(SegmentDirectory directory, SegmentSet segments) {
    this.directory = directory;
    this.segments = segments;
  }

  Optional<SummaryFile> of(ClosedSegment segment) {
    synchronized (cache) {
      SummaryFile cached = cache.get(segment);
      if (cached != null) {
        return Optional.of(cached);
      }
    }
    Optional<SummaryFile> read = SummaryFile.read(directory.summaryOf(segment), segment);
    if (read.isEmpty()) {
      sound.remove(segment.serial());
    } else {
      synchronized (cache) {
        cache.put(segment, read.get());
        if (cache.size() > CACHED) {
          cache.pollFirstEntry();
        }
      }
    }
    return read;
  }

  /** Works on the newest segment that lacks a summary. False if none does. */
  boolean summarizeSome() {
    Unfinished work = unfinished == null ? next() : unfinished;
    unfinished = null;
    if (work == null) {
      return !lacking().isEmpty();
    }
    var rest = new PositionRange(work.reached(), work.segment().span().to());
    var page = new ReadResultBuilder(rest, LINKS_PER_STEP);
    try {
      segments.read(rest.from(), page::addFrom);
      segments.requireListed(work.segment());
    } catch (MissingLinksException _) {
      // It is a gap now, or another segment has taken its place.
      return true;
    }
    page.chunks().forEach(work.draft()::add);
    if (page.position() < rest.to()) {
      unfinished = new Unfinished(work.segment(), work.draft(), page.position());
    } else {
      save(work.segment(), work.draft());
    }
    return true;
  }

  void save(ClosedSegment segment, SummaryDraft draft) {
    try {
      draft.finish(segment).write(directory.summaryOf(segment));
      segments.requireListed(segment);
      sound.add(segment.serial());
    } catch (UncheckedIOException | MissingLinksException _) {
      // The disk is full, or a reader has just found the segment damaged. Readers do without.
      directory.deleteSummaryOf(segment);
    }
  }

  private @Nullable Unfinished next() {
    for (ClosedSegment segment : Iterables.limit(lacking(), VERIFIED_PER_STEP)) {
      if (SummaryFile.read(directory.summaryOf(segment), segment).isEmpty()) {
        return new Unfinished(segment, new SummaryDraft(segment.span()), segment.span().from());
      }
      sound.add(segment.serial());
    }
    return null;
  }

  private List<ClosedSegment> lacking() {
    List<ClosedSegment> listed = segments.segments();
    sound.retainAll(listed.stream().map(ClosedSegment::serial).collect(Collectors.toSet()));
    return listed.reversed().stream()
        .filter(segment -> segment.contents().links() > 0 && !sound.contains(segment.serial()))
        .toList();
  }
}
