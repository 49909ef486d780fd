package io.ringstream.shard.state;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * Lists of numbers that precede a snapshot, in this order, as skippable frames of zstd. Earlier
 * releases pass over them.
 *
 * <pre>
 * magic u32 | bytes that follow u32 | number i64 …      (little-endian)
 * </pre>
 */
enum SnapshotFrame {
  EMPTY_BATCHES(0x184D2A50),
  SPILL_DIGESTS(0x184D2A51);

  private static final int KIND_BITS = 4;

  private final int magic;

  SnapshotFrame(int magic) {
    this.magic = magic;
  }

  /** No numbers need no frame. */
  byte[] of(long[] numbers) {
    if (numbers.length == 0) {
      return new byte[0];
    }
    int bytes = Long.BYTES * numbers.length;
    ByteBuffer frame =
        ByteBuffer.allocate(2 * Integer.BYTES + bytes).order(ByteOrder.LITTLE_ENDIAN);
    frame.putInt(magic).putInt(bytes).asLongBuffer().put(numbers);
    return frame.array();
  }

  long[] readIn(byte[] snapshot) {
    ByteBuffer in = ByteBuffer.wrap(snapshot).order(ByteOrder.LITTLE_ENDIAN);
    while (in.hasRemaining()) {
      int found = in.getInt();
      if (found >>> KIND_BITS != magic >>> KIND_BITS) {
        break;
      }
      int bytes = in.getInt();
      if (found == magic) {
        var numbers = new long[bytes / Long.BYTES];
        in.asLongBuffer().get(numbers);
        return numbers;
      }
      in.position(in.position() + bytes);
    }
    return new long[0];
  }
}
