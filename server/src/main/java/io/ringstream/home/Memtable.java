package io.ringstream.home;

import io.ringstream.api.Refusal;
import io.ringstream.forest.NameLookupResults;
import io.ringstream.forest.NameRunWriter;
import io.ringstream.forest.OffHeapMemory;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/**
 * The names that one era brought to a home, outside the heap. An entry is first reserved, then
 * bound, and never changes again. Once the era has ended, any thread may read the table.
 *
 * <pre>
 * slot  = some bits of the fingerprint (6) | entry + 1 (26); at most half of the slots are taken
 * entry = fingerprint (2 words) | set's label (2 words) | address | set's size (55 bits), grown (1), state (8)
 * </pre>
 */
final class Memtable implements AutoCloseable {
  static final int NONE = -1;
  private static final int ENTRY_BITS = 26;
  private static final int ENTRY_MASK = (1 << ENTRY_BITS) - 1;
  private static final int ENTRY_BYTES = 6 * Long.BYTES;
  private static final int GROWN = 1 << Byte.SIZE;
  private static final int SIZE_SHIFT = Byte.SIZE + 1;
  private static final int MIN_CAPACITY = 64;

  /** More than the head has messages in the ring. */
  private static final int MAX_WATERMARKS = 1024;

  private final int era;

  /** For each watermark towards which windows were fed, the first entry that they could add. */
  private final TreeMap<Long, Integer> firstEntries = new TreeMap<>();

  private OffHeapMemory memory;
  private MemorySegment slots;
  private MemorySegment entries;
  private int capacity;
  private int count;
  private long forgottenWatermark;

  // This field only keeps the compiler from removing the reads that prefetch.
  @SuppressWarnings("UnusedVariable")
  private int prefetched;

  Memtable(int era, int expectedNames) {
    this.era = era;
    this.capacity = 2 * Integer.highestOneBit(Math.max(MIN_CAPACITY, expectedNames));
    this.memory = new OffHeapMemory(slotBytes() + (long) capacity * ENTRY_BYTES);
    this.slots = memory.segment().asSlice(0, slotBytes());
    this.entries = memory.segment().asSlice(slotBytes());
  }

  int era() {
    return era;
  }

  int count() {
    return count;
  }

  /** Starts to fetch the slots of some names, so that the processor waits for many at once. */
  void prefetch(long[] fingerprints, int from, int to) {
    int sum = 0;
    for (int name = from; name < to; name++) {
      sum += slot(firstSlot(fingerprints[2 * name + 1]));
    }
    prefetched = sum;
  }

  int find(long high, long low) {
    for (int at = firstSlot(low); slot(at) != 0; at = nextSlot(at)) {
      int entry = (slot(at) & ENTRY_MASK) - 1;
      if ((slot(at) & ~ENTRY_MASK) == tag(high) && high(entry) == high && low(entry) == low) {
        return entry;
      }
    }
    return NONE;
  }

  /** The names that are reserved from now on are absent at all earlier watermarks. */
  void advanceTo(long watermark) {
    firstEntries.putIfAbsent(watermark, count);
    if (firstEntries.size() > MAX_WATERMARKS) {
      forgottenWatermark = firstEntries.pollFirstEntry().getKey();
    }
  }

  /** How many of the entries are for links up to that watermark. */
  int countAt(long watermark) {
    if (watermark < forgottenWatermark) {
      throw Refusal.unavailable("The forest has moved on too far. Ask again.");
    }
    Map.Entry<Long, Integer> later = firstEntries.higherEntry(watermark);
    return later == null ? count : later.getValue();
  }

  /** Adds a name that the table lacks, and returns its entry. */
  int reserve(long high, long low, byte pendingState) {
    if (count == capacity) {
      grow();
    }
    put(count, 0, high);
    put(count, 1, low);
    put(count, 5, pendingState);
    enter(count);
    return count++;
  }

  void bind(
      int entry, long address, int depth, boolean grown, long setHigh, long setLow, long setSize) {
    put(Objects.checkIndex(entry, count), 2, setHigh);
    put(entry, 3, setLow);
    put(entry, 4, address);
    put(entry, 5, setSize << SIZE_SHIFT | (grown ? GROWN : 0) | depth);
  }

  boolean isBound(int entry) {
    return ClaimCodec.isDepth(state(entry));
  }

  /**
   * A growth keeps its piece's size here, because another window's bundle may reach the builder
   * before its own.
   */
  void putState(ByteBuffer out, int entry) {
    ClaimCodec.putState(out, state(entry), isBound(entry) ? era : entry);
    if (isBound(entry)) {
      ClaimCodec.putSet(out, word(entry, 2), word(entry, 3), word(entry, 5) >>> SIZE_SHIFT);
    }
  }

  void copyTo(NameLookupResults found, int place, int entry) {
    found.put(
        place,
        era,
        word(entry, 4),
        state(entry),
        word(entry, 2),
        word(entry, 3),
        firstSetSize(entry));
  }

  void copyTo(NameRunWriter run, int entry) {
    run.add(
        high(entry),
        low(entry),
        era,
        word(entry, 4),
        state(entry),
        word(entry, 2),
        word(entry, 3),
        firstSetSize(entry));
  }

  /** Two longs for each entry. */
  long[] fingerprints() {
    long[] all = new long[2 * count];
    Arrays.setAll(all, i -> word(i / 2, i % 2));
    return all;
  }

  @Override
  public void close() {
    memory.close();
  }

  private long firstSetSize(int entry) {
    return (word(entry, 5) & GROWN) == 0 ? word(entry, 5) >>> SIZE_SHIFT : 0;
  }

  private void grow() {
    try (OffHeapMemory _ = memory) {
      capacity = Objects.checkIndex(2 * capacity, ENTRY_MASK);
      memory = new OffHeapMemory(slotBytes() + (long) capacity * ENTRY_BYTES);
      slots = memory.segment().asSlice(0, slotBytes());
      entries = memory.segment().asSlice(slotBytes()).copyFrom(entries);
    }
    for (int entry = 0; entry < count; entry++) {
      enter(entry);
    }
  }

  private void enter(int entry) {
    int at = firstSlot(low(entry));
    while (slot(at) != 0) {
      at = nextSlot(at);
    }
    slots.setAtIndex(ValueLayout.JAVA_INT_UNALIGNED, at, tag(high(entry)) | (entry + 1));
  }

  private static int tag(long high) {
    return (int) high << ENTRY_BITS;
  }

  private long slotBytes() {
    return 2L * capacity * Integer.BYTES;
  }

  private int firstSlot(long low) {
    return (int) low & (2 * capacity - 1);
  }

  private int nextSlot(int at) {
    return (at + 1) & (2 * capacity - 1);
  }

  private int slot(int at) {
    return slots.getAtIndex(ValueLayout.JAVA_INT_UNALIGNED, at);
  }

  private byte state(int entry) {
    return (byte) word(entry, 5);
  }

  private long high(int entry) {
    return word(entry, 0);
  }

  private long low(int entry) {
    return word(entry, 1);
  }

  private long word(int entry, int index) {
    return entries.get(
        ValueLayout.JAVA_LONG_UNALIGNED, (long) entry * ENTRY_BYTES + (long) index * Long.BYTES);
  }

  private void put(int entry, int index, long value) {
    entries.set(
        ValueLayout.JAVA_LONG_UNALIGNED,
        (long) entry * ENTRY_BYTES + (long) index * Long.BYTES,
        value);
  }
}
