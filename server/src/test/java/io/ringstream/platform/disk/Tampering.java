package io.ringstream.platform.disk;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;

/**
 * Reads a fuzzer's input as edits to sound bytes. Noise would fail a reader's first check, and the
 * rest of it would never be tried.
 */
public final class Tampering {
  private static final int CUT_SHORT = 0xffff;

  private Tampering() {}

  /**
   * Each three bytes of {@code edits} are a place and its new value; one place means "end here".
   */
  public static byte[] apply(byte[] edits, byte[] sound) {
    byte[] bytes = sound.clone();
    for (var in = ByteBuffer.wrap(edits); in.remaining() >= 3 && bytes.length > 0; ) {
      int place = in.getChar();
      byte value = in.get();
      if (place == CUT_SHORT) {
        bytes = Arrays.copyOf(bytes, bytes.length * (value & 0xff) / 256);
      } else {
        bytes[place % bytes.length] = value;
      }
    }
    return bytes;
  }

  /** Makes the CRC32C at the end of [from, to) right again, as a forger would. */
  public static void reseal(byte[] bytes, int from, int to) {
    if (to <= bytes.length) {
      var buffer = ByteBuffer.wrap(bytes);
      buffer.putInt(to - Integer.BYTES, FileIo.checksum(buffer, from, to - Integer.BYTES));
    }
  }

  /** The same few thousand inputs every time, for tests that run without the fuzzer. */
  public static List<byte[]> samples() {
    var random = new Random(1);
    var samples = new ArrayList<byte[]>();
    for (int count = 0; count < 3000; count++) {
      samples.add(new byte[3 * (count % 4)]);
      random.nextBytes(samples.getLast());
    }
    return samples;
  }
}
