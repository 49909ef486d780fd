package io.ringstream.shard.index;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/** Byte strings that are laid end to end in one array, and numbered from 0. */
final class KeyList {
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  private byte[] bytes = new byte[256];
  private int[] starts = new int[16];
  private int size;

  /** Keeps the compiler from removing the reads of {@link #prefetch}. */
  @SuppressWarnings("UnusedVariable")
  private int prefetched;

  /** Eight bytes of a key, of which the first is the most significant. */
  static long longAt(byte[] bytes, int at) {
    return (long) LONGS.get(bytes, at);
  }

  int size() {
    return size;
  }

  /** Returns the new key's number. */
  int add(byte[] key, int from, int to) {
    reserve(1, to - from);
    System.arraycopy(key, from, bytes, starts[size], to - from);
    starts[size + 1] = starts[size] + to - from;
    return size++;
  }

  /** Makes room for that many more keys, with that much text in all. */
  void reserve(int keys, int textBytes) {
    int length = starts[size] + textBytes + Long.BYTES;
    if (length > bytes.length) {
      bytes = Arrays.copyOf(bytes, Math.max(length, bytes.length + bytes.length / 2));
    }
    if (size + keys >= starts.length) {
      starts = Arrays.copyOf(starts, Math.max(size + keys + 1, 2 * starts.length));
    }
  }

  /**
   * The array that {@link #start} and {@link #end} point into, until the next addition. A long can
   * be read at the end of any key.
   */
  byte[] bytes() {
    return bytes;
  }

  int start(int number) {
    return starts[number];
  }

  int end(int number) {
    return starts[number + 1];
  }

  int textBytes() {
    return starts[size];
  }

  boolean isEqual(int number, byte[] key, int from, int to) {
    return Arrays.equals(bytes, start(number), end(number), key, from, to);
  }

  /**
   * Brings some keys into the processor's cache; a negative number is ignored. A loop that does
   * nothing else waits for many misses at once, and one that uses the keys for each in turn.
   */
  void prefetch(int[] numbers, int from, int to) {
    int sum = 0;
    for (int i = from; i < to; i++) {
      int number = Math.max(0, numbers[i]);
      sum += bytes[starts[number]] + bytes[starts[number + 1]];
    }
    prefetched = sum;
  }

  /** All numbers, in the unsigned order of their keys. */
  int[] sorted() {
    return new KeySort(this).sort();
  }
}
