package io.ringstream.shard.store;

import io.ringstream.platform.disk.CorruptFileException;
import io.ringstream.platform.os.PageCache;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * Walks one file's chunks from a position on, verifying each, with one block in memory.
 *
 * <p>It has a descriptor of its own. So it reads on if the file is renamed or replaced, and an
 * interrupt, which closes a channel, harms nobody else.
 */
final class SegmentFileReader implements AutoCloseable {

  /** Where blocks come from. The open segment has its latest bytes in memory. */
  interface Blocks {
    ByteBuffer read(long offset, int length) throws CorruptFileException;
  }

  private final SegmentFile file;
  private final BlockIndex index;
  private final Blocks blocks;
  private final long start;
  private ByteBuffer block = ByteBuffer.allocate(0);
  private int nextBlock;
  private long position;

  SegmentFileReader(SegmentFile file, BlockIndex index, Blocks blocks, long start) {
    this.file = file;
    this.index = index;
    this.blocks = blocks;
    this.start = start;
    nextBlock = index.blockOf(start);
    position = index.positions()[nextBlock];
  }

  boolean hasNext() {
    return position < index.to();
  }

  StoredChunk next() throws CorruptFileException {
    ByteBuffer frame;
    do {
      frame = nextFrame();
    } while (position <= start);
    return SegmentFile.chunkIn(frame);
  }

  void readAhead(List<Long> positions) {
    try (var cache = new PageCache(file.path())) {
      for (long wanted : positions) {
        int number = index.blockOf(wanted);
        cache.readAhead(index.offsets()[number], index.bytesOf(number));
      }
    }
  }

  CorruptFileException damaged(String reason) {
    return file.damaged(reason);
  }

  private ByteBuffer nextFrame() throws CorruptFileException {
    if (!block.hasRemaining() && nextBlock < index.blocks()) {
      block = blocks.read(index.offsets()[nextBlock], index.bytesOf(nextBlock));
      nextBlock++;
    }
    ByteBuffer frame = file.takeFrame(block);
    PositionRange span = SegmentFile.spanOf(frame);
    // A write that landed in the wrong place has a valid checksum.
    if (span.from() != position || span.to() > index.to()) {
      throw file.damaged("chunk " + span + " is where position " + position + " belongs");
    }
    position = span.to();
    return frame;
  }

  @Override
  public void close() {
    file.close();
  }
}
