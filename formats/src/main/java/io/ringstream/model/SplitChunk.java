package io.ringstream.model;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Objects;

/**
 * A chunk whose few late links are packed apart from the rest, so that a cut by time can delete
 * them and leave the other bytes alone. The rows keep their order. See journal/late-links.md.
 *
 * <pre>
 * the header of a {@link PackedChunk} | length of the part on time i32 | that part
 * | count of late rows u16 | each late row u16 | the late part
 * </pre>
 */
public record SplitChunk(PackedChunk onTime, PackedChunk late, BitSet lateRows) {
  /** A link is late if it is this much older than most links that arrived with it. */
  public static final long LATE_MILLIS = Duration.ofHours(6).toMillis();

  static final int VERSION = 2;

  /** With more late rows, the second dictionary would cost more room than the split saves work. */
  private static final int MIN_ROWS_PER_LATE_ROW = 16;

  private static final int SAMPLED_ROWS = 7;

  /** The rows to pack apart, which are none if too many are late. */
  static BitSet lateRowsOf(Chunk chunk) {
    long[] times = chunk.timeMillis();
    var late = new BitSet();
    if (times.length < MIN_ROWS_PER_LATE_ROW) {
      return late;
    }
    long[] sample = new long[SAMPLED_ROWS];
    Arrays.setAll(sample, i -> times[i * times.length / SAMPLED_ROWS]);
    Arrays.sort(sample);
    long lateBefore = sample[SAMPLED_ROWS / 2] - LATE_MILLIS;
    for (int row = 0; row < times.length; row++) {
      if (times[row] < lateBefore) {
        late.set(row);
      }
    }
    return late.cardinality() * MIN_ROWS_PER_LATE_ROW <= times.length ? late : new BitSet();
  }

  static SplitChunk read(PackedChunk packed) {
    ByteBuffer in = ByteBuffer.wrap(packed.bytes()).position(PackedChunk.HEADER_BYTES);
    PackedChunk onTime = take(in, Objects.checkIndex(in.getInt(), in.remaining()));
    var rows = new BitSet();
    for (int left = in.getChar(); left > 0; left--) {
      rows.set(Objects.checkIndex(in.getChar(), packed.links()));
    }
    PackedChunk late = take(in, in.remaining());
    // The late part may be split in turn. Its share of the rows bounds how often.
    if (onTime.isSplit()
        || rows.isEmpty()
        || rows.cardinality() != late.links()
        || late.links() * MIN_ROWS_PER_LATE_ROW > packed.links()
        || onTime.links() + late.links() != packed.links()) {
      throw new IllegalArgumentException("the parts of a chunk do not add up");
    }
    return new SplitChunk(onTime, late, rows);
  }

  /** Copies the parts' bytes, and compresses nothing. */
  public PackedChunk pack() {
    int bytes = Integer.BYTES + Character.BYTES * (1 + late.links());
    ByteBuffer out =
        PackedChunk.withHeader(
            bytes + onTime.bytes().length + late.bytes().length,
            onTime.links() + late.links(),
            Math.min(onTime.earliestMillis(), late.earliestMillis()),
            Math.max(onTime.latestMillis(), late.latestMillis()),
            VERSION,
            onTime.plainBytes() + late.plainBytes());
    out.putInt(onTime.bytes().length).put(onTime.bytes()).putChar((char) late.links());
    lateRows.stream().forEach(row -> out.putChar((char) row));
    return new PackedChunk(out.put(late.bytes()).array());
  }

  Chunk unpack() {
    return ChunkRows.insert(onTime.unpack(), late.unpack(), lateRows);
  }

  private static PackedChunk take(ByteBuffer in, int length) {
    byte[] bytes = new byte[length];
    in.get(bytes);
    return new PackedChunk(bytes);
  }
}
