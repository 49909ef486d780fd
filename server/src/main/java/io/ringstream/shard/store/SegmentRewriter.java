package io.ringstream.shard.store;

import io.ringstream.platform.disk.CorruptFileException;
import io.ringstream.platform.os.PageCache;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Makes every change to closed segments, on one thread. Each change writes a new file, makes its
 * name durable, and only then deletes the files that it replaces, so a crash at any step loses
 * nothing.
 */
final class SegmentRewriter {
  private final SegmentDirectory directory;
  private final SegmentSet segmentSet;

  SegmentRewriter(SegmentDirectory directory, SegmentSet segmentSet) {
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

  boolean rewrite(PositionRange span, Function<StoredChunk, List<StoredChunk>> change) {
    if (!segmentSet.at(span.from()).span().equals(span)) {
      throw new MissingLinksException(span.from());
    }
    try (var purge = new Purge(span.from(), change)) {
      forEachChunk(span, purge::add);
      return purge.finish();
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
      SegmentFile.check(directory.fileOf(segment));
      return true;
    } catch (CorruptFileException damage) {
      segmentSet.condemn(segment, damage);
      return false;
    }
  }

  private void repack(PositionRange span) {
    try (var replacement = new Replacement(span.from())) {
      forEachChunk(span, replacement::add);
      replacement.publish();
    } catch (MissingLinksException damaged) {
      // The damaged segment is a gap now, and its neighbours are as they were.
    }
  }

  private void forEachChunk(PositionRange span, Consumer<StoredChunk> action) {
    for (long from = span.from(); from < span.to(); ) {
      long to = Math.min(span.to(), segmentSet.at(from).span().to());
      segmentSet.read(
          from,
          reader -> {
            StoredChunk chunk;
            do {
              chunk = reader.next();
              action.accept(chunk.within(span));
            } while (chunk.to() < to);
          });
      from = to;
    }
  }

  private void publish(SegmentWriter writer) {
    writer.commit();
    ClosedSegment segment = writer.finish(directory.nextSerial());
    directory.admit(writer, segment);
    directory.sync();
    List<ClosedSegment> replaced = segmentSet.put(segment);
    if (!replaced.isEmpty()) {
      replaced.forEach(directory::delete);
      directory.sync();
    }
  }

  /** A repacked segment under way. Unless it is published, closing it leaves no trace. */
  private final class Replacement implements AutoCloseable {
    private final SegmentWriter writer;
    private final SmallChunkMerger repacker;

    Replacement(long from) {
      writer = directory.startTemporaryFile(SegmentSummary.startingAt(from, true));
      repacker = new SmallChunkMerger(from, writer::append);
    }

    void add(StoredChunk chunk) {
      repacker.add(chunk);
    }

    void publish() {
      repacker.flush();
      SegmentRewriter.this.publish(writer);
    }

    @Override
    public void close() {
      writer.close();
    }
  }

  /** Asks about each chunk once, and starts a replacement only at the first that changes. */
  private final class Purge implements AutoCloseable {
    private final long from;
    private final Function<StoredChunk, List<StoredChunk>> change;
    private @Nullable Replacement replacement;

    Purge(long from, Function<StoredChunk, List<StoredChunk>> change) {
      this.from = from;
      this.change = change;
    }

    void add(StoredChunk chunk) {
      List<StoredChunk> changed = change.apply(chunk);
      if (replacement == null && !changed.equals(List.of(chunk))) {
        replacement = new Replacement(from);
        forEachChunk(new PositionRange(from, chunk.from()), replacement::add);
      }
      if (replacement != null) {
        changed.forEach(replacement::add);
      }
    }

    boolean finish() {
      if (replacement != null) {
        replacement.publish();
      }
      return replacement != null;
    }

    @Override
    public void close() {
      if (replacement != null) {
        replacement.close();
      }
    }
  }
}
