package io.ringstream.shard.store;

import io.ringstream.model.Varints;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.Optional;

/**
 * Which of a chunk's positions still hold a link, in whichever form is shortest.
 *
 * <pre>
 * nothing at all                                            the links follow on from the start
 * 0 | for each run: positions skipped, links (varints)      after a cut by time, or a deep cut
 * 1 | one bit a position, lowest first                      after a scattered cut
 * </pre>
 */
final class SurvivingPositions {
  static final byte[] DENSE = {};

  private static final byte RUNS = 0;
  private static final byte BITS = 1;

  private SurvivingPositions() {}

  /** Encodes ascending positions, none before {@code from}. */
  static byte[] encode(long from, long[] positions) {
    long reach = positions.length == 0 ? 0 : positions[positions.length - 1] + 1 - from;
    if (reach == positions.length) {
      return DENSE;
    }
    byte[] runs = asRuns(from, positions);
    return runs.length <= reach / Byte.SIZE ? runs : asBits(from, positions);
  }

  /**
   * What {@link #encode} makes of the first {@code count} positions without a few, at a cost that
   * grows only with those. It is empty if they are too many for the form of runs.
   */
  static Optional<byte[]> encodeAllBut(int count, BitSet missing) {
    int reach = missing.previousClearBit(count - 1) + 1;
    if (missing.nextSetBit(0) >= reach) {
      return Optional.of(DENSE);
    }
    var out = new ByteArrayOutputStream();
    out.write(RUNS);
    for (int next = 0; next < reach; ) {
      int first = missing.nextClearBit(next);
      int gap = missing.nextSetBit(first);
      int end = gap < 0 ? reach : gap;
      writeVarint(out, first - next);
      writeVarint(out, end - first);
      next = end;
    }
    return out.size() <= reach / Byte.SIZE ? Optional.of(out.toByteArray()) : Optional.empty();
  }

  /** The position of the first link, of which there must be one. */
  static long first(long from, byte[] survivors) {
    if (survivors.length == 0) {
      return from;
    }
    ByteBuffer in = ByteBuffer.wrap(survivors);
    return from + (in.get() == RUNS ? Varints.get(in) : BitSet.valueOf(in).nextSetBit(0));
  }

  static long[] decode(long from, byte[] survivors, int links) {
    long[] positions = new long[links];
    ByteBuffer in = ByteBuffer.wrap(survivors);
    if (!in.hasRemaining()) {
      for (int row = 0; row < links; row++) {
        positions[row] = from + row;
      }
    } else if (in.get() == RUNS) {
      readRuns(in, from, positions);
    } else {
      readBits(BitSet.valueOf(in), from, positions);
    }
    return positions;
  }

  private static byte[] asRuns(long from, long[] positions) {
    var out = new ByteArrayOutputStream();
    out.write(RUNS);
    long next = from;
    for (int row = 0; row < positions.length; ) {
      int first = row++;
      while (row < positions.length && positions[row] == positions[row - 1] + 1) {
        row++;
      }
      writeVarint(out, positions[first] - next);
      writeVarint(out, row - first);
      next = positions[row - 1] + 1;
    }
    return out.toByteArray();
  }

  private static void readRuns(ByteBuffer in, long from, long[] positions) {
    long next = from;
    for (int row = 0; row < positions.length; ) {
      next += Varints.get(in);
      for (long left = Varints.get(in); left > 0; left--) {
        positions[row++] = next++;
      }
    }
  }

  private static byte[] asBits(long from, long[] positions) {
    var bits = new BitSet();
    for (long position : positions) {
      bits.set(Math.toIntExact(position - from));
    }
    byte[] bytes = bits.toByteArray();
    return ByteBuffer.allocate(1 + bytes.length).put(BITS).put(bytes).array();
  }

  private static void readBits(BitSet bits, long from, long[] positions) {
    int offset = -1;
    for (int row = 0; row < positions.length; row++) {
      offset = bits.nextSetBit(offset + 1);
      positions[row] = from + offset;
    }
  }

  private static void writeVarint(ByteArrayOutputStream out, long number) {
    long rest = number;
    for (; rest >= 0x80; rest >>>= 7) {
      out.write((int) (rest & 0x7f) | 0x80);
    }
    out.write((int) rest);
  }
}
