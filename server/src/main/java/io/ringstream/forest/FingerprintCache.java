package io.ringstream.forest;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;

/**
 * A cache outside the heap that maps a fingerprint to a label and a number.
 *
 * <pre>
 * memory = all slots | all buckets
 * slot   = key (16 bytes) | label (16) | number (8) | in some caches, a further number (8)
 * bucket = for each of 4 slots: was used again (1 bit) | a tag from the key, or 0 if it is empty (15)
 * </pre>
 *
 * The buckets are small enough for the processor's cache, and an absent key reads nothing else. A
 * new entry replaces one that was never used again, so keys that are seen only once evict only each
 * other.
 */
public final class FingerprintCache implements AutoCloseable {
  public static final int NONE = -1;

  /** The lines of this many keys stay in the fastest cache until they are used. */
  public static final int BATCH = 128;

  private static final int SLOT_BYTES = 40;
  private static final int WAYS = 4;
  private static final int TAG = 0x7fff;
  private static final long EACH_WAY = 0x0001_0001_0001_0001L;
  private static final long USED = 0x8000_8000_8000_8000L;

  private final int slotBytes;
  private final int buckets;
  private final OffHeapMemory memory;
  private final MemorySegment bytes;
  private final int[] slots = new int[BATCH];

  // This field only keeps the compiler from removing the reads that prefetch.
  @SuppressWarnings("UnusedVariable")
  private long prefetched;

  public FingerprintCache(long maxBytes) {
    this(maxBytes, SLOT_BYTES);
  }

  static FingerprintCache withFurtherNumber(long maxBytes) {
    return new FingerprintCache(maxBytes, SLOT_BYTES + Long.BYTES);
  }

  private FingerprintCache(long maxBytes, int slotBytes) {
    this.slotBytes = slotBytes;
    int bucketBytes = WAYS * slotBytes + Long.BYTES;
    this.buckets = Math.clamp(maxBytes / bucketBytes, 1, Integer.MAX_VALUE / WAYS);
    this.memory = new OffHeapMemory((long) buckets * bucketBytes);
    this.bytes = memory.segment();
  }

  /** Starts to fetch the buckets of some keys, so that the processor waits for many at once. */
  public void prefetchBuckets(long[] keys, int from, int to) {
    long sum = 0;
    for (int key = from; key < to; key++) {
      sum += word(bucketAt(bucketOf(keys[2 * key + 1])));
    }
    prefetched = sum;
  }

  /**
   * Returns the slots of up to {@link #BATCH} keys, which are valid until the next call or until
   * another key is put.
   */
  public int[] findAll(long[] keys, int from, int to) {
    prefetchBuckets(keys, from, to);
    for (int key = from; key < to; key++) {
      slots[key - from] = tagged(keys[2 * key], keys[2 * key + 1]);
    }
    long sum = 0;
    for (int i = 0; i < to - from; i++) {
      long at = slotAt(Math.max(0, slots[i]));
      sum += word(at) + word(at + slotBytes - Long.BYTES);
    }
    prefetched = sum;
    for (int key = from; key < to; key++) {
      slots[key - from] = confirm(slots[key - from], keys[2 * key], keys[2 * key + 1]);
    }
    return slots;
  }

  public long labelHigh(int slot) {
    return word(slotAt(slot) + 16);
  }

  public long labelLow(int slot) {
    return word(slotAt(slot) + 24);
  }

  public long number(int slot) {
    return word(slotAt(slot) + 32);
  }

  long furtherNumber(int slot) {
    return word(slotAt(slot) + SLOT_BYTES);
  }

  void setFurtherNumber(int slot, long number) {
    setWord(slotAt(slot) + SLOT_BYTES, number);
  }

  /** Returns the entry's slot. */
  public int put(long high, long low, long labelHigh, long labelLow, long number) {
    int known = tagged(high, low);
    int slot = known == NONE ? replace(high, low) : known;
    long at = slotAt(slot);
    setWord(at, high);
    setWord(at + 8, low);
    setWord(at + 16, labelHigh);
    setWord(at + 24, labelLow);
    setWord(at + 32, number);
    return slot;
  }

  @Override
  public void close() {
    memory.close();
  }

  /** The one slot that has the key's tag. */
  private int tagged(long high, long low) {
    int bucket = bucketOf(low);
    long ways = waysWith(word(bucketAt(bucket)), tagOf(high));
    return ways == 0 ? NONE : bucket * WAYS + Long.numberOfTrailingZeros(ways) / Short.SIZE;
  }

  /** A bucket always keeps a slot that does not count as used. */
  private int confirm(int slot, long high, long low) {
    if (slot == NONE || word(slotAt(slot)) != high || word(slotAt(slot) + 8) != low) {
      return NONE;
    }
    long at = bucketAt(slot / WAYS);
    long used = bitsOf(slot) & USED;
    long tags = word(at) | used;
    setWord(at, (tags & USED) == USED ? (tags & ~USED) | used : tags);
    return slot;
  }

  /** Gives the key's tag to an empty slot, or else to a random one that was not used again. */
  private int replace(long high, long low) {
    int bucket = bucketOf(low);
    long tags = word(bucketAt(bucket));
    long empty = waysWith(tags, 0);
    int first = (int) low & (WAYS - 1);
    long ways = Long.rotateRight(empty == 0 ? ~tags & USED : empty, first * Short.SIZE);
    int slot = bucket * WAYS + (first + Long.numberOfTrailingZeros(ways) / Short.SIZE) % WAYS;
    setWord(bucketAt(bucket), (tags & ~bitsOf(slot)) | ((tagOf(high) * EACH_WAY) & bitsOf(slot)));
    return slot;
  }

  /** The top bit of each part of the bucket that has that tag. */
  private static long waysWith(long tags, int tag) {
    return ~(((tags ^ (tag * EACH_WAY)) & ~USED) + ~USED) & USED;
  }

  private static int tagOf(long high) {
    return Math.max(1, (int) high & TAG);
  }

  private static long bitsOf(int slot) {
    return 0xffffL << ((slot & (WAYS - 1)) * Short.SIZE);
  }

  private int bucketOf(long low) {
    return (int) (((low >>> Integer.SIZE) * buckets) >>> Integer.SIZE);
  }

  private long bucketAt(int bucket) {
    return slotAt(buckets * WAYS) + (long) bucket * Long.BYTES;
  }

  private long slotAt(int slot) {
    return (long) slot * slotBytes;
  }

  private long word(long at) {
    return bytes.get(ValueLayout.JAVA_LONG_UNALIGNED, at);
  }

  private void setWord(long at, long value) {
    bytes.set(ValueLayout.JAVA_LONG_UNALIGNED, at, value);
  }
}
