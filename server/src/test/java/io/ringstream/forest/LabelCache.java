package io.ringstream.forest;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;

/**
 * Remembers recent directory entries on a node that feeds the ring, so that a frequent entity needs
 * no remote lookup. That a label was joined to a set stays true for the whole generation. That a
 * label is a root, and of what size, is true only for a given number of retired stages.
 *
 * <pre>
 * bucket  = 2 slots; one cache line
 * pointer = label (16 bytes) | a later label of its set (16)
 * root    = label (16 bytes) | the label's high half again | retired stages (24 bits) and size (40)
 * </pre>
 *
 * A new entry takes the second slot and a hit moves it to the first, so labels that are seen only
 * once evict only each other. Callers synchronize on the cache.
 */
public final class LabelCache implements AutoCloseable {
  static final long UNKNOWN = -1;

  private static final int SLOT_BYTES = 32;
  private static final int BUCKET_BYTES = 2 * SLOT_BYTES;
  private static final int SIZE_BITS = 40;
  private static final long MAX_SIZE = (1L << SIZE_BITS) - 1;

  private final long buckets;
  private final OffHeapMemory memory;
  private final MemorySegment slots;
  private int newestRetired;
  private boolean closed;

  // This field only keeps the compiler from removing the reads that prefetch.
  @SuppressWarnings("UnusedVariable")
  private long prefetched;

  public LabelCache(long bytes) {
    this.buckets = Math.max(1, bytes / BUCKET_BYTES);
    this.memory = new OffHeapMemory(buckets * BUCKET_BYTES);
    this.slots = memory.segment();
  }

  @Override
  public synchronized void close() {
    if (!closed) {
      closed = true;
      memory.close();
    }
  }

  /** A lookup may not use pointers from stages that are not yet retired as it sees the forest. */
  boolean admits(int retired) {
    newestRetired = Math.max(newestRetired, retired);
    return !closed && retired == newestRetired;
  }

  /** Starts to fetch the buckets of some labels, so that the processor waits for many at once. */
  void prefetch(long[] labels, int[] places, int from, int to) {
    long sum = 0;
    for (int i = from; i < to; i++) {
      sum += word(bucket(labels[2 * places[i] + 1]));
    }
    prefetched = sum;
  }

  /**
   * Replaces the label at that place by the latest that is known for its set. Returns the size of
   * the set if that label is known to be its root.
   */
  long follow(long[] labels, int place, int retired) {
    long startHigh = labels[2 * place];
    long startLow = labels[2 * place + 1];
    long size = UNKNOWN;
    int hops = 0;
    for (long slot = find(startHigh, startLow);
        slot != UNKNOWN;
        slot = find(labels[2 * place], labels[2 * place + 1])) {
      if (word(slot + 16) == labels[2 * place]) {
        size = word(slot + 24) >>> SIZE_BITS == retired ? word(slot + 24) & MAX_SIZE : UNKNOWN;
        break;
      }
      labels[2 * place] = word(slot + 16);
      labels[2 * place + 1] = word(slot + 24);
      hops++;
    }
    if (hops > 1) {
      putPointer(startHigh, startLow, labels[2 * place], labels[2 * place + 1]);
    }
    return size;
  }

  void putPointer(long high, long low, long parentHigh, long parentLow) {
    // Such a pointer would be read as a root.
    if (parentHigh != high) {
      insert(high, low, parentHigh, parentLow);
    }
  }

  void putRoot(long high, long low, long size, int retired) {
    if (size <= MAX_SIZE && retired >>> (Long.SIZE - SIZE_BITS) == 0) {
      insert(high, low, high, (long) retired << SIZE_BITS | size);
    }
  }

  private void insert(long high, long low, long valueHigh, long valueLow) {
    long first = bucket(low);
    boolean takesFirst = holds(first, high, low) || holds(first, 0, 0);
    put(takesFirst ? first : first + SLOT_BYTES, high, low, valueHigh, valueLow);
  }

  private long find(long high, long low) {
    long first = bucket(low);
    long second = first + SLOT_BYTES;
    if (holds(first, high, low)) {
      return first;
    }
    if (!holds(second, high, low)) {
      return UNKNOWN;
    }
    long valueHigh = word(second + 16);
    long valueLow = word(second + 24);
    put(second, word(first), word(first + 8), word(first + 16), word(first + 24));
    put(first, high, low, valueHigh, valueLow);
    return first;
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

  private void put(long slot, long high, long low, long valueHigh, long valueLow) {
    slots.set(ValueLayout.JAVA_LONG_UNALIGNED, slot, high);
    slots.set(ValueLayout.JAVA_LONG_UNALIGNED, slot + 8, low);
    slots.set(ValueLayout.JAVA_LONG_UNALIGNED, slot + 16, valueHigh);
    slots.set(ValueLayout.JAVA_LONG_UNALIGNED, slot + 24, valueLow);
  }
}
