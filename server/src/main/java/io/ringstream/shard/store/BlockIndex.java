package io.ringstream.shard.store;

import com.google.common.primitives.Longs;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * A sparse index from positions to offsets in a segment file. Consecutive frames are read together
 * as a <em>block</em>, so the index grows with the file's bytes, however small its chunks are.
 *
 * <p>An index shares its arrays with those made from it, which write only beyond its own blocks.
 *
 * @param to the position after the last frame
 * @param frameBytes the offset after the last frame
 */
record BlockIndex(long[] positions, long[] offsets, int blocks, long to, long frameBytes) {
  static final int BLOCK_BYTES = 16 * 1024;

  /** A side file has tiny frames, and a read verifies all that precede its own in the block. */
  static final int SIDE_BLOCK_BYTES = 1024;

  static BlockIndex startingAt(long from) {
    return new BlockIndex(new long[16], new long[16], 0, from, 0);
  }

  /** Returns the index with one more frame, of {@code bytes} bytes, which reaches {@code newTo}. */
  BlockIndex plus(long newTo, int bytes) {
    return plus(newTo, bytes, BLOCK_BYTES);
  }

  BlockIndex plus(long newTo, int bytes, int blockBytes) {
    if (blocks > 0 && frameBytes - offsets[blocks - 1] + bytes <= blockBytes) {
      return new BlockIndex(positions, offsets, blocks, newTo, frameBytes + bytes);
    }
    return new BlockIndex(
        extended(positions, to),
        extended(offsets, frameBytes),
        blocks + 1,
        newTo,
        frameBytes + bytes);
  }

  /** Returns the index with a new block of that number, which is the end of the one before it. */
  BlockIndex inserting(int block, long position, long offset) {
    return new BlockIndex(
        inserted(positions, block, position),
        inserted(offsets, block, offset),
        blocks + 1,
        to,
        frameBytes);
  }

  /**
   * Whether the index starts at {@code from} and only ascends. An index that was read from a file
   * must pass this check.
   */
  boolean ascendsFrom(long from) {
    return from >= 0
        && positions[0] == from
        && offsets[0] == 0
        && offsets[blocks - 1] < frameBytes
        && IntStream.range(1, blocks)
            .allMatch(
                block ->
                    positions[block - 1] < positions[block] && offsets[block - 1] < offsets[block]);
  }

  int blockOf(long position) {
    int found = Arrays.binarySearch(positions, 0, blocks, position);
    return found >= 0 ? found : -found - 2;
  }

  int bytesOf(int block) {
    long end = block + 1 < blocks ? offsets[block + 1] : frameBytes;
    return Math.toIntExact(end - offsets[block]);
  }

  private long[] inserted(long[] column, int at, long value) {
    return Longs.concat(
        Arrays.copyOf(column, at), new long[] {value}, Arrays.copyOfRange(column, at, blocks));
  }

  private long[] extended(long[] column, long value) {
    long[] roomy = blocks < column.length ? column : Arrays.copyOf(column, 2 * blocks);
    roomy[blocks] = value;
    return roomy;
  }
}
