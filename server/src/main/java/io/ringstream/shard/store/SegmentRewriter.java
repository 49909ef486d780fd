package io.ringstream.shard.store;

import io.ringstream.platform.disk.CorruptFileException;
import io.ringstream.platform.os.PageCache;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Makes every change to closed segments, on one thread. Each change writes a new file, makes its
 * name durable, and only then deletes the files that it replaces, so a crash at any step loses
 * nothing.
 */
final class SegmentRewriter {
  private final SegmentDirectory directory;
  private final SegmentSet segmentSet;
  private final SummaryFiles summaries;

  SegmentRewriter(SegmentDirectory directory, SegmentSet segmentSet, SummaryFiles summaries) {
    this.summaries = summaries;
    this.directory = directory;
    this.segmentSet = segmentSet;
  }

  void fill(PositionRange span, List<StoredChunk> chunks) {
    try (SegmentWriter writer =
        directory.startTemporaryFile(SegmentSummary.startingAt(span.from(), false))) {
      for (StoredChunk chunk : chunks) {
        var wanted = new PositionRange(writer.nextPosition(), span.to());
        if (chunk.span().overlaps(wanted)) {
          writer.append(chunk.within(wanted));
        }
      }
      if (writer.nextPosition() != span.to()) {
        throw new IllegalArgumentException("The chunks do not cover " + span);
      }
      publish(writer);
    }
  }

  SegmentPurge startPurge(PositionRange span, Function<ClosedSegment, SegmentPurge.Reach> reach) {
    ClosedSegment segment = segmentSet.at(span.from());
    if (!segment.span().equals(span)) {
      throw new MissingLinksException(span.from());
    }
    return new SegmentPurge(this, segmentSet, summaries, segment, reach.apply(segment));
  }

  Replacement startReplacement(long from) {
    return new Replacement(from);
  }

  /** Writes a segment's side file again, with those parts in place of the ones that it has. */
  ClosedSegment replaceSide(
      ClosedSegment segment, NavigableMap<Long, StoredChunk> newSides, long droppedLinks) {
    var sides = new TreeMap<>(newSides);
    long from = segment.span().from();
    segmentSet.read(
        from,
        both -> {
          for (SegmentReader old = both.sideOnly(); old.hasNext(); ) {
            StoredChunk chunk = old.next();
            if (chunk.links() > 0) {
              sides.putIfAbsent(chunk.from(), chunk);
            }
          }
        });
    try (var writer =
        new SegmentFileWriter(
            directory.nextDraft(),
            SegmentSummary.startingAt(from, false),
            BlockIndex.SIDE_BLOCK_BYTES)) {
      for (StoredChunk chunk : sides.values()) {
        if (chunk.links() > 0) {
          writer.skipTo(chunk.from());
          writer.append(chunk);
        }
      }
      SegmentFile.Footer footer =
          writer.finishBeside(segment.main().contents(), segment.contents().links() - droppedLinks);
      // Under a new name, no older copy of the side file can pass for this one.
      var changed = new ClosedSegment(directory.nextSerial(), segment.main(), footer);
      writer.moveTo(directory.sideFileOf(changed));
      directory.sync();
      try {
        segmentSet.replaceSide(segment, changed);
      } catch (MissingLinksException damaged) {
        directory.delete(changed);
        throw damaged;
      }
      directory.sync();
      directory.delete(segment);
      directory.sync();
      return changed;
    }
  }

  boolean compactOnce() {
    Optional<PositionRange> due = CompactionPolicy.next(segmentSet.segments());
    due.ifPresent(this::repack);
    return due.isPresent();
  }

  /** A merge may have joined segments from both sides of the last snapshot's end. */
  void trimTo(long end) {
    for (ClosedSegment segment : segmentSet.segments()) {
      if (segment.span().to() > end) {
        repack(new PositionRange(segment.span().from(), end));
      }
    }
  }

  boolean scrub(PositionRange span) {
    boolean sound = true;
    for (ClosedSegment segment : segmentSet.segments()) {
      if (segment.span().overlaps(span)) {
        sound &= scrub(segment);
      }
    }
    return sound;
  }

  private boolean scrub(ClosedSegment segment) {
    try {
      PageCache.evict(directory.fileOf(segment));
      if (segment.side() != null) {
        PageCache.evict(directory.sideFileOf(segment));
      }
      SegmentFile.check(directory.fileOf(segment));
      return true;
    } catch (CorruptFileException damage) {
      segmentSet.condemn(segment, damage);
      return false;
    }
  }

  void repack(PositionRange span) {
    try (var replacement = new Replacement(span.from())) {
      forEachWholeChunk(span, replacement::add);
      replacement.publish();
    } catch (MissingLinksException damaged) {
      // The damaged segment is a gap now, and its neighbours are as they were.
    }
  }

  private void forEachWholeChunk(PositionRange span, Consumer<StoredChunk> action) {
    forEachChunk(span, parts -> action.accept(parts.whole().within(span)));
  }

  void forEachChunk(PositionRange span, Consumer<ChunkParts> action) {
    for (long from = span.from(); from < span.to(); ) {
      long to = Math.min(span.to(), segmentSet.at(from).span().to());
      segmentSet.read(
          from,
          reader -> {
            ChunkParts parts;
            do {
              parts = reader.nextParts();
              action.accept(parts);
            } while (parts.main().to() < to);
          });
      from = to;
    }
  }

  private ClosedSegment publish(SegmentWriter writer) {
    writer.commit();
    ClosedSegment segment = writer.finish(directory.nextSerial());
    directory.admit(writer, segment);
    directory.sync();
    List<ClosedSegment> replaced = segmentSet.put(segment);
    if (!replaced.isEmpty()) {
      replaced.forEach(directory::delete);
      directory.sync();
    }
    return segment;
  }

  /** A repacked segment under way. Unless it is published, closing it leaves no trace. */
  final class Replacement implements AutoCloseable {
    private final SegmentWriter writer;
    private final SmallChunkMerger repacker;

    Replacement(long from) {
      writer = directory.startTemporaryFile(SegmentSummary.startingAt(from, true));
      repacker = new SmallChunkMerger(from, writer::append);
    }

    void add(StoredChunk chunk) {
      repacker.add(chunk);
    }

    ClosedSegment publish() {
      repacker.flush();
      return SegmentRewriter.this.publish(writer);
    }

    @Override
    public void close() {
      writer.close();
    }
  }
}
