package io.ringstream.shard.store;

import static java.util.Objects.requireNonNull;

import io.ringstream.platform.disk.CorruptFileException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Walks one segment's chunks from a position on, in its main file and its side file together. */
final class SegmentReader implements AutoCloseable {
  private final SegmentFileReader main;
  private final @Nullable SegmentFileReader side;
  private @Nullable StoredChunk sideChunk;

  /** Both readers must start at the same position. */
  SegmentReader(SegmentFileReader main, @Nullable SegmentFileReader side) {
    this.main = main;
    this.side = side;
  }

  boolean hasNext() {
    return main.hasNext();
  }

  StoredChunk next() throws CorruptFileException {
    return nextParts().whole();
  }

  ChunkParts nextParts() throws CorruptFileException {
    StoredChunk chunk = main.next();
    // The side file of the open segment ends with its last link.
    if (side != null && side.hasNext() && (sideChunk == null || sideChunk.to() <= chunk.from())) {
      sideChunk = side.next();
      if (sideChunk.links() > 0) {
        if (!sideChunk.span().equals(chunk.span())) {
          throw side.damaged("its chunk " + sideChunk.span() + " is not one of the segment's");
        }
        return new ChunkParts(chunk, sideChunk);
      }
    }
    return new ChunkParts(chunk, StoredChunk.vacant(chunk.span()));
  }

  void readAhead(List<Long> positions) {
    main.readAhead(positions);
    if (side != null) {
      side.readAhead(positions);
    }
  }

  /** A reader of the side file alone, to use in place of this one. There must be such a file. */
  SegmentReader sideOnly() {
    return new SegmentReader(requireNonNull(side), null);
  }

  @Override
  public void close() {
    main.close();
    if (side != null) {
      side.close();
    }
  }
}
