package io.ringstream.shard.store;

import io.ringstream.platform.disk.CorruptFileException;
import io.ringstream.platform.disk.DurableFiles;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * A segment being written, by one thread. Late links go to its side file, which is created for the
 * first of them. Other threads may read what is committed.
 */
final class SegmentWriter implements AutoCloseable {
  /** A segment of this size gets a side file even without late links, for taggings to write to. */
  private static final long LARGE_BYTES = 1 << 20;

  private final SegmentFileWriter main;
  private final Path sidePath;
  private final SegmentSummary empty;
  private final RecentTimes recent;
  private volatile @Nullable SegmentFileWriter side;

  SegmentWriter(Path mainPath, Path sidePath, SegmentSummary empty, RecentTimes recent) {
    this.main = new SegmentFileWriter(mainPath, empty, BlockIndex.BLOCK_BYTES);
    this.sidePath = sidePath;
    this.empty = empty;
    this.recent = recent;
  }

  /** Where the next chunk must start. */
  long nextPosition() {
    return main.written().to();
  }

  PositionRange committedSpan() {
    return main.committedSpan();
  }

  long committedBytes() {
    SegmentFileWriter late = side;
    return main.committedBytes() + (late == null ? 0 : late.committedBytes());
  }

  void append(StoredChunk chunk) {
    ChunkParts parts = ChunkParts.of(chunk);
    if (chunk.links() > 0 && recent.addAndCheckLate(parts.main())) {
      parts = new ChunkParts(StoredChunk.vacant(chunk.span()), chunk);
    }
    main.append(parts.main());
    if (parts.side().links() > 0) {
      openSide().skipTo(chunk.from());
      openSide().append(parts.side());
    }
  }

  /** The side file comes first, so that no reader finds a chunk without its late links. */
  void commit() {
    if (side != null) {
      side.commit();
    }
    main.commit();
  }

  /** Discards all that was appended since the last commit. */
  void abandon() {
    if (side != null) {
      side.abandon();
    }
    main.abandon();
  }

  /** Ends and syncs the files, which keep their names until {@link #moveInto}. */
  ClosedSegment finish(long serial) {
    if (main.committedBytes() >= LARGE_BYTES) {
      openSide();
    }
    SegmentSummary onTime = main.written();
    SegmentFile.Footer footer = main.finish(onTime, side != null);
    return new ClosedSegment(
        serial,
        footer,
        side == null ? null : side.finishBeside(onTime, onTime.links() + side.written().links()));
  }

  /** A main file without its side file counts as damaged, so that one is named first. */
  void moveInto(Path directory, SegmentName name) {
    if (side != null) {
      side.moveTo(name.sideIn(directory));
      DurableFiles.syncDirectory(directory);
    }
    main.moveTo(name.in(directory));
  }

  /** Reads what is committed now, from a position in it. */
  SegmentReader reader(long position) throws CorruptFileException {
    SegmentFileReader onTime = main.reader(position);
    SegmentFileWriter late = side;
    return new SegmentReader(
        onTime,
        late != null && late.committedSpan().contains(position) ? late.reader(position) : null);
  }

  /** Deletes the files, unless they were moved. */
  @Override
  public void close() {
    main.close();
    if (side != null) {
      side.close();
    }
  }

  private SegmentFileWriter openSide() {
    if (side == null) {
      side = new SegmentFileWriter(sidePath, empty, BlockIndex.SIDE_BLOCK_BYTES);
    }
    return side;
  }
}
