package io.ringstream.home;

import io.ringstream.forest.OffHeapMemory;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.function.LongPredicate;

/**
 * A cache outside the heap that maps a fingerprint to a label and a number.
 *
 * <pre>
 * bucket = 2 slots
 * slot   = key (16 bytes) | label (16) | number (8)
 * </pre>
 *
 * A new entry takes the second slot and a hit moves it to the first, so keys that are seen only
 * once evict only each other.
 */
final class FingerprintCache implements AutoCloseable {
  static final long NONE = -1;
  private static final int SLOT_BYTES = 40;
  private static final int BUCKET_BYTES = 2 * SLOT_BYTES;

  private final long buckets;
  private final OffHeapMemory memory;
  private final MemorySegment slots;

  // This field only keeps the compiler from removing the reads that prefetch.
  @SuppressWarnings("UnusedVariable")
  private long prefetched;

  FingerprintCache(long bytes) {
    this.buckets = Math.max(1, bytes / BUCKET_BYTES);
    this.memory = new OffHeapMemory(buckets * BUCKET_BYTES);
    this.slots = memory.segment();
  }

  /** Starts to fetch the buckets of some keys, so that the processor waits for many at once. */
  void prefetch(long[] keys, int from, int to) {
    long sum = 0;
    for (int key = from; key < to; key++) {
      long bucket = bucket(keys[2 * key + 1]);
      sum += word(bucket) + word(bucket + BUCKET_BYTES - Long.BYTES);
    }
    prefetched = sum;
  }

  /**
   * Returns the key's slot, which is valid until the next call of this method or of {@link #put}.
   */
  long find(long high, long low) {
    long first = bucket(low);
    if (holds(first, high, low)) {
      return first;
    }
    if (!holds(first + SLOT_BYTES, high, low)) {
      return NONE;
    }
    for (long at = first; at < first + SLOT_BYTES; at += Long.BYTES) {
      long demoted = word(at);
      setWord(at, word(at + SLOT_BYTES));
      setWord(at + SLOT_BYTES, demoted);
    }
    return first;
  }

  long labelHigh(long slot) {
    return word(slot + 16);
  }

  long labelLow(long slot) {
    return word(slot + 24);
  }

  long number(long slot) {
    return word(slot + 32);
  }

  void put(long high, long low, long labelHigh, long labelLow, long number) {
    long first = bucket(low);
    boolean takesFirst =
        holds(first, high, low) || (holds(first, 0, 0) && !holds(first + SLOT_BYTES, high, low));
    long slot = takesFirst ? first : first + SLOT_BYTES;
    setWord(slot, high);
    setWord(slot + 8, low);
    setWord(slot + 16, labelHigh);
    setWord(slot + 24, labelLow);
    setWord(slot + 32, number);
  }

  void removeIf(LongPredicate number) {
    for (long slot = 0; slot < buckets * BUCKET_BYTES; slot += SLOT_BYTES) {
      if (!holds(slot, 0, 0) && number.test(number(slot))) {
        slots.asSlice(slot, SLOT_BYTES).fill((byte) 0);
      }
    }
  }

  @Override
  public void close() {
    memory.close();
  }

  private long bucket(long low) {
    return Math.unsignedMultiplyHigh(low, buckets) * BUCKET_BYTES;
  }

  private boolean holds(long slot, long high, long low) {
    return word(slot) == high && word(slot + 8) == low;
  }

  private long word(long at) {
    return slots.get(ValueLayout.JAVA_LONG_UNALIGNED, at);
  }

  private void setWord(long at, long value) {
    slots.set(ValueLayout.JAVA_LONG_UNALIGNED, at, value);
  }
}
