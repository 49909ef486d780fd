package io.ringstream.forest.pairs;

import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import java.lang.foreign.MemorySegment;
import java.util.function.LongFunction;

/**
 * Numbers the anchors that one partition's entries lead to, until it is full. A busy anchor is met
 * early, so it is the quiet ones that go without. An anchor keeps its number from table to table,
 * and a number whose fingerprint is all zeros is free.
 */
public final class AnchorNumbers {
  public static final int NONE = -1;

  /** A fingerprint, and five slots for four anchors. */
  public static final int BYTES_PER_ANCHOR = 21;

  private static final int NUMBER_BITS = 27;
  public static final int MAX_CAPACITY = (1 << NUMBER_BITS) - 1;

  public final int capacity;

  /** What a prefetch has read goes here, or the compiler would drop the reads. */
  long prefetched;

  private final MemorySegment fingerprints;

  /** Each is 0, or a few bits of a fingerprint and its number plus one. */
  private final MemorySegment slots;

  private final int slotCount;
  private int firstFree;
  private int end;

  public AnchorNumbers(int capacity, LongFunction<MemorySegment> newMemory) {
    this.capacity = capacity;
    slotCount = capacity + capacity / 4 + 1;
    fingerprints = newMemory.apply(2L * Long.BYTES * capacity);
    slots = newMemory.apply((long) Integer.BYTES * slotCount);
  }

  /** All numbers in use are below this. */
  public int end() {
    return end;
  }

  public long low(int number) {
    return fingerprints.getAtIndex(JAVA_LONG_UNALIGNED, 2L * number);
  }

  public long high(int number) {
    return fingerprints.getAtIndex(JAVA_LONG_UNALIGNED, 2L * number + 1);
  }

  /** The low half of that entry's other name. */
  public long otherLow(PairBlock block, int at) {
    return block.anchor[at] == NONE ? block.otherLow[at] : low(block.anchor[at]);
  }

  public long otherHigh(PairBlock block, int at) {
    return block.anchor[at] == NONE ? block.otherHigh[at] : high(block.anchor[at]);
  }

  /** Reads ahead for the anchors with those high halves, so that the misses overlap. */
  public void prefetch(long[] highs, int count) {
    prefetchSlots(highs, count);
    long sum = 0;
    for (int i = 0; i < count; i++) {
      int entry = entryAt(candidate(homeSlot(highs[i]), highs[i]));
      sum += low(Math.max(0, numberOf(entry)));
    }
    prefetched += sum;
  }

  /** Returns {@link #NONE} if the anchor has no number. */
  public int find(long low, long high) {
    return numberOf(entryAt(slotOf(low, high)));
  }

  /** Like {@link #find}, but it gives the anchor a number if one is free. */
  public int add(long low, long high) {
    int slot = slotOf(low, high);
    if (entryAt(slot) == 0) {
      while (firstFree < end && !isFree(low(firstFree), high(firstFree))) {
        firstFree++;
      }
      if (firstFree < capacity) {
        put(slot, firstFree++, low, high);
      }
    }
    return numberOf(entryAt(slot));
  }

  /** Takes over the earlier table's numbers from {@code first} on, before any is added. */
  void restore(int first, long[] lows, long[] highs, int count) {
    prefetchSlots(highs, count);
    for (int i = 0; i < count; i++) {
      if (!isFree(lows[i], highs[i])) {
        int slot = homeSlot(highs[i]);
        while (entryAt(slot) != 0) {
          slot = after(slot);
        }
        put(slot, first + i, lows[i], highs[i]);
      }
    }
  }

  private void prefetchSlots(long[] highs, int count) {
    long sum = 0;
    for (int i = 0; i < count; i++) {
      sum += entryAt(homeSlot(highs[i]));
    }
    prefetched += sum;
  }

  private void put(int slot, int number, long low, long high) {
    slots.setAtIndex(JAVA_INT_UNALIGNED, slot, ((int) high << NUMBER_BITS) | (number + 1));
    fingerprints.setAtIndex(JAVA_LONG_UNALIGNED, 2L * number, low);
    fingerprints.setAtIndex(JAVA_LONG_UNALIGNED, 2L * number + 1, high);
    end = Math.max(end, number + 1);
  }

  /** The anchor's slot, or else the empty one that it would take. */
  private int slotOf(long low, long high) {
    for (int slot = candidate(homeSlot(high), high); ; slot = candidate(after(slot), high)) {
      int number = numberOf(entryAt(slot));
      if (number == NONE || (low(number) == low && high(number) == high)) {
        return slot;
      }
    }
  }

  /** The first slot from that one on that is empty, or has the fingerprint's bits. */
  private int candidate(int from, long high) {
    int slot = from;
    while (entryAt(slot) != 0
        && (entryAt(slot) ^ ((int) high << NUMBER_BITS)) >>> NUMBER_BITS != 0) {
      slot = after(slot);
    }
    return slot;
  }

  private int entryAt(int slot) {
    return slots.getAtIndex(JAVA_INT_UNALIGNED, slot);
  }

  private int homeSlot(long high) {
    return (int) Math.unsignedMultiplyHigh(high, slotCount);
  }

  private int after(int slot) {
    return slot + 1 == slotCount ? 0 : slot + 1;
  }

  private static int numberOf(int entry) {
    return (entry & MAX_CAPACITY) - 1;
  }

  private static boolean isFree(long low, long high) {
    return (low | high) == 0;
  }
}
