package io.ringstream.forest.bulk;

import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import java.lang.foreign.MemorySegment;

/**
 * A hash table that numbers vertices from 0, and keeps three longs for each. A task fills a batch,
 * sends one record for each vertex, and starts the next batch. So even a hub's partition gets only
 * one record from each batch.
 *
 * <pre>
 * ticket = the task (16 bits) | the batch (24) | the vertex's number (24)
 * </pre>
 */
final class VertexBatch {
  private static final int ROW_LONGS = 5;
  private static final int SLOTS_PER_VERTEX = 2;
  private static final int NUMBER_BITS = 24;
  private static final int NUMBER_MASK = (1 << NUMBER_BITS) - 1;
  private static final int FIRST_SLOTS = 1 << 16;

  static final int BYTES_PER_VERTEX = ROW_LONGS * Long.BYTES + SLOTS_PER_VERTEX * Integer.BYTES;
  static final int MAX_CAPACITY = NUMBER_MASK;

  private final TaskContext context;
  private final int capacity;
  private final MemorySegment rows;

  /** Each is 0, or 8 bits of a fingerprint and its number plus one. */
  private final MemorySegment slots;

  private int slotCount;
  private int size;
  private long firstTicket;

  VertexBatch(TaskContext context, int capacity) {
    this.context = context;
    this.capacity = capacity;
    rows = context.newMemory((long) capacity * ROW_LONGS * Long.BYTES);
    slots = context.newMemory((long) capacity * SLOTS_PER_VERTEX * Integer.BYTES);
    slotCount = Math.min(FIRST_SLOTS, capacity * SLOTS_PER_VERTEX);
    firstTicket = (long) context.task << (2 * NUMBER_BITS);
  }

  static int taskOf(long ticket) {
    return (int) (ticket >>> (2 * NUMBER_BITS));
  }

  static int batchOf(long ticket) {
    return (int) (ticket >>> NUMBER_BITS) & NUMBER_MASK;
  }

  static int numberOf(long ticket) {
    return (int) ticket & NUMBER_MASK;
  }

  int size() {
    return size;
  }

  int room() {
    return capacity - size;
  }

  long ticket(int number) {
    return firstTicket + number;
  }

  /** Reads ahead for the vertices whose high halves are at those places, so that misses overlap. */
  void prefetch(long[] words, int from, int to, int stride) {
    long sum = 0;
    for (int at = from; at < to; at += stride) {
      sum += slots.getAtIndex(JAVA_INT_UNALIGNED, homeSlot(words[at]));
    }
    for (int at = from; at < to; at += stride) {
      int entry = slots.getAtIndex(JAVA_INT_UNALIGNED, homeSlot(words[at]));
      int likely = Math.max(0, (entry & NUMBER_MASK) - 1);
      sum += low(likely) + get(likely, 2);
    }
    context.prefetched = sum;
  }

  /** Returns the vertex's number. A new vertex needs room, and its first value starts at 0. */
  int add(long low, long high) {
    for (int slot = homeSlot(high); ; slot = after(slot)) {
      int entry = slots.getAtIndex(JAVA_INT_UNALIGNED, slot);
      if (entry == 0) {
        return append(slot, low, high);
      }
      int number = (entry & NUMBER_MASK) - 1;
      if (entry == entry(high, number) && low(number) == low && high(number) == high) {
        return number;
      }
    }
  }

  long low(int number) {
    return get(number, -2);
  }

  long high(int number) {
    return get(number, -1);
  }

  long get(int number, int value) {
    return rows.getAtIndex(JAVA_LONG_UNALIGNED, (long) number * ROW_LONGS + 2 + value);
  }

  void set(int number, int value, long to) {
    rows.setAtIndex(JAVA_LONG_UNALIGNED, (long) number * ROW_LONGS + 2 + value, to);
  }

  void startNextBatch() {
    firstTicket += 1L << NUMBER_BITS;
    size = 0;
    clearSlots();
  }

  private int append(int slot, long low, long high) {
    int number = size++;
    set(number, -2, low);
    set(number, -1, high);
    set(number, 0, 0);
    slots.setAtIndex(JAVA_INT_UNALIGNED, slot, entry(high, number));
    if (size * SLOTS_PER_VERTEX > slotCount) {
      grow();
    }
    return number;
  }

  /** A small batch keeps to few slots, which then stay in the processor's cache. */
  private void grow() {
    clearSlots();
    slotCount = Math.min(4 * slotCount, capacity * SLOTS_PER_VERTEX);
    for (int number = 0; number < size; number++) {
      int slot = homeSlot(high(number));
      while (slots.getAtIndex(JAVA_INT_UNALIGNED, slot) != 0) {
        slot = after(slot);
      }
      slots.setAtIndex(JAVA_INT_UNALIGNED, slot, entry(high(number), number));
    }
  }

  private void clearSlots() {
    slots.asSlice(0, (long) slotCount * Integer.BYTES).fill((byte) 0);
  }

  private int homeSlot(long high) {
    return (int) (((high >>> Integer.SIZE) * slotCount) >>> Integer.SIZE);
  }

  private int after(int slot) {
    return slot + 1 == slotCount ? 0 : slot + 1;
  }

  private static int entry(long high, int number) {
    return ((int) high << NUMBER_BITS) | (number + 1);
  }
}
