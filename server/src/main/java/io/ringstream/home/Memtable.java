package io.ringstream.home;

import static com.google.common.base.Preconditions.checkState;
import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import io.ringstream.api.Refusal;
import io.ringstream.forest.NameLookupResults;
import io.ringstream.forest.NameRunWriter;
import io.ringstream.forest.OffHeapMemory;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/**
 * The names that the latest eras brought to a home, outside the heap. Entries are numbered in the
 * order of their arrival, and lie in a circular buffer. An entry is first reserved, then bound, and
 * never changes again, unless its attempt is abandoned. An era that is on disk stays until its room
 * is needed, because other nodes soon ask for a new name too.
 *
 * <pre>
 * bucket = its newest entry (40 bits) | a filter, in which each of its names sets two bits (24)
 * entry  = fingerprint (2 words) | set's label (2 words) | address | set's size (55 bits), grown (1), state (8)
 *          | how far back the bucket's previous entry is, i32
 * </pre>
 *
 * A bucket's chain ends at the first entry that is too old, so dropping an era costs nothing.
 */
final class Memtable implements AutoCloseable {
  static final long NONE = 0;

  /** The lines of this many names stay in the fastest cache until they are used. */
  static final int PREFETCH_NAMES = 128;

  private static final int FILTER_BITS = 24;
  private static final int ENTRY_BYTES = 6 * Long.BYTES + Integer.BYTES;
  private static final int LOW = 8;
  private static final int SET_HIGH = 16;
  private static final int SET_LOW = 24;
  private static final int ADDRESS = 32;
  private static final int STATE = 40;
  private static final int BACK = 48;
  private static final int GROWN = 1 << Byte.SIZE;
  private static final int SIZE_SHIFT = Byte.SIZE + 1;
  private static final int MAX_ERAS = 64;
  private static final int GROWTH = 64;

  /** More than the head has messages in the ring. */
  private static final int MAX_WATERMARKS = 1024;

  /** The same holds for the rounds that a head has ended and the builder lacks. */
  private static final int MAX_ATTEMPTS = 1024;

  private final int budget;

  /** The table as each of the latest attempts found it. One that changed nothing is left out. */
  private final TreeMap<Long, AttemptStart> attemptStarts = new TreeMap<>();

  /** For each watermark towards which windows were fed, the first entry that they could add. */
  private final TreeMap<Long, Long> firstEntries = new TreeMap<>();

  private final Deque<Outgrown> outgrown = new ArrayDeque<>();
  private Map.Entry<Long, Long> lastForgotten = Map.entry(Long.MIN_VALUE, NONE);
  private OffHeapMemory memory;
  private MemorySegment bytes;
  private int capacity = 1;

  /** The first entry of each era from {@link #firstEra} on. */
  private long[] eraStarts = {1};

  private int firstEra;
  private int releasedEras;
  private int endedEras;
  private long lastForgottenAttempt;
  private long next = 1;

  /** The first entry of the attempt under way, if that can be abandoned. */
  private long firstProvisional = Long.MAX_VALUE;

  /** The latest entry to lie at the start of the buffer. */
  private long lapStart = 1;

  // This field only keeps the compiler from removing the reads that prefetch.
  @SuppressWarnings("UnusedVariable")
  private long prefetched;

  private record AttemptStart(long entry, int newestEra) {}

  /** A smaller buffer, which the writers of the eras before that one may still be reading. */
  private record Outgrown(OffHeapMemory memory, int endEra) {}

  /** It grows to {@code budget} entries, and further only if the unreleased eras need more. */
  Memtable(int firstEra, int budget) {
    this.firstEra = firstEra;
    this.releasedEras = firstEra;
    this.budget = budget;
    this.memory = new OffHeapMemory(ENTRY_BYTES + Long.BYTES);
    this.bytes = memory.segment();
  }

  /** The table has every name of this era and all later ones. */
  int firstEra() {
    return firstEra;
  }

  /** The only era that may still get names. */
  int newestEra() {
    return firstEra + eraStarts.length - 1;
  }

  int capacity() {
    return capacity;
  }

  /** Returns that era's first entry. All earlier eras have ended. */
  long begin(int era) {
    checkState(era >= firstEra, "era %s has left the table", era);
    while (newestEra() < era) {
      eraStarts = Arrays.copyOf(eraStarts, eraStarts.length + 1);
      eraStarts[eraStarts.length - 1] = next;
    }
    return eraStarts[era - firstEra];
  }

  /** Ends an era. Any thread may read the result, until the era is released. */
  Era end(int era) {
    endedEras = Math.max(endedEras, era + 1);
    return new Era(era, begin(era), begin(era + 1));
  }

  /** Lets the table drop the eras before that one. */
  void releaseBefore(int era) {
    checkState(era >= releasedEras, "eras are released in order");
    releasedEras = era;
    while (!outgrown.isEmpty() && outgrown.element().endEra() <= era) {
      outgrown.remove().memory().close();
    }
  }

  /** Makes room to reserve that many names. It may drop released eras. */
  void makeRoom(int names) {
    while (firstEra < releasedEras
        && (next + names - eraStarts[0] > budget || eraStarts.length > MAX_ERAS)) {
      eraStarts = Arrays.copyOfRange(eraStarts, 1, eraStarts.length);
      firstEra++;
    }
    long needed = next + names - eraStarts[0];
    if (needed > capacity) {
      grow(Math.toIntExact(needed > budget ? needed * 5 / 4 : stepTowardsBudget(needed)));
    }
  }

  /**
   * Returns each name's entry, or {@link #NONE}. The first two loops are short, so that the
   * processor waits for many reads at once.
   */
  long[] findAll(long[] fingerprints) {
    long[] found = new long[fingerprints.length / 2];
    for (int name = 0; name < found.length; name++) {
      found[name] = word(bucketOf(fingerprints[2 * name + 1]));
    }
    long oldest = eraStarts[0];
    long sum = 0;
    for (int name = 0; name < found.length; name++) {
      long passes = ((~found[name] & filterBits(fingerprints[2 * name])) - 1) >> 63;
      found[name] = (found[name] >>> FILTER_BITS) & passes;
      sum += word(offsetOf(Math.max(found[name], oldest)));
    }
    prefetched = sum;
    for (int name = 0; name < found.length; name++) {
      found[name] = follow(found[name], fingerprints[2 * name], fingerprints[2 * name + 1]);
    }
    return found;
  }

  /** The entries that follow are provisional. */
  void beginAttempt(long attempt) {
    firstProvisional = next;
    var start = new AttemptStart(next, newestEra());
    if (!attemptStarts.isEmpty() && attemptStarts.lastEntry().getValue().equals(start)) {
      attemptStarts.pollLastEntry();
    }
    attemptStarts.put(attempt, start);
    if (attemptStarts.size() > MAX_ATTEMPTS) {
      lastForgottenAttempt = attemptStarts.pollFirstEntry().getKey();
    }
  }

  boolean canUndoAfter(long attempt) {
    return attempt >= lastForgottenAttempt;
  }

  /**
   * Removes the entries of all later attempts, and an era that they began. A bucket's filter keeps
   * their bits, which does no harm.
   */
  void undoAfter(long attempt) {
    AttemptStart start = attemptStarts.higherEntry(attempt).getValue();
    attemptStarts.tailMap(attempt, false).clear();
    eraStarts = Arrays.copyOf(eraStarts, Math.max(start.newestEra(), endedEras) - firstEra + 1);
    firstProvisional = start.entry();
    checkState(
        firstProvisional >= eraStarts[eraStarts.length - 1],
        "an era has ended with names of an abandoned attempt");
    while (next > firstProvisional) {
      long at = offsetOf(--next);
      long bucketAt = bucketOf(word(at + LOW));
      long previous = next - bytes.get(JAVA_INT_UNALIGNED, at + BACK);
      put(bucketAt, previous << FILTER_BITS | (word(bucketAt) & ((1 << FILTER_BITS) - 1)));
    }
    lapStart -= lapStart > next ? capacity : 0;
    firstEntries.values().removeIf(first -> first >= next);
  }

  /** The names that are reserved from now on are absent at all earlier watermarks. */
  void advanceTo(long watermark) {
    firstEntries.putIfAbsent(watermark, next);
    if (firstEntries.size() > MAX_WATERMARKS) {
      lastForgotten = firstEntries.pollFirstEntry();
    }
  }

  /** Whether the entry is for a link up to that watermark. */
  boolean existsAt(long entry, long watermark) {
    if (watermark >= lastForgotten.getKey()) {
      Map.Entry<Long, Long> later = firstEntries.higherEntry(watermark);
      return later == null || entry < later.getValue();
    }
    if (entry < lastForgotten.getValue()) {
      throw Refusal.unavailable("The forest has moved on too far. Ask again.");
    }
    return false;
  }

  /**
   * Call this for each name in turn, before it is reserved. A window's names have too many buckets
   * for the processor's cache to have kept them since {@link #findAll}.
   */
  void prefetchBuckets(long[] fingerprints, int name) {
    if (name % PREFETCH_NAMES == 0) {
      int end = Math.min(fingerprints.length / 2, name + PREFETCH_NAMES);
      long sum = 0;
      for (int ahead = name; ahead < end; ahead++) {
        sum += word(bucketOf(fingerprints[2 * ahead + 1]));
      }
      prefetched = sum;
    }
  }

  /** Adds a name that the table lacks to the newest era, and returns its entry. */
  long reserve(long high, long low, byte pendingState) {
    lapStart = next - lapStart == capacity ? next : lapStart;
    long at = offsetOf(next);
    put(at, high);
    put(at + LOW, low);
    put(at + STATE, pendingState);
    enter(next, at, high, low);
    return next++;
  }

  void bind(
      long entry, long address, int depth, boolean grown, long setHigh, long setLow, long setSize) {
    long at = offsetOf(Objects.checkIndex(entry, next));
    put(at + SET_HIGH, setHigh);
    put(at + SET_LOW, setLow);
    put(at + ADDRESS, address);
    put(at + STATE, setSize << SIZE_SHIFT | (grown ? GROWN : 0) | depth);
  }

  long high(long entry) {
    return word(offsetOf(entry));
  }

  long low(long entry) {
    return word(offsetOf(entry) + LOW);
  }

  boolean isBound(long entry) {
    return ClaimCodec.isDepth((byte) word(offsetOf(entry) + STATE));
  }

  int eraOf(long entry) {
    int index = 0;
    for (int step = Integer.highestOneBit(eraStarts.length); step > 0; step /= 2) {
      int further = Math.min(index + step, eraStarts.length - 1);
      index = eraStarts[further] <= entry ? further : index;
    }
    return firstEra + index;
  }

  /**
   * A growth keeps its piece's size here, because another window's bundle may reach the builder
   * before its own.
   */
  void putState(ByteBuffer out, long entry) {
    long at = offsetOf(entry);
    long state = word(at + STATE);
    if (ClaimCodec.isDepth((byte) state)) {
      int flag = entry >= firstProvisional ? ClaimCodec.PROVISIONAL : 0;
      ClaimCodec.putState(out, (byte) state | flag, eraOf(entry));
      ClaimCodec.putSet(out, word(at + SET_HIGH), word(at + SET_LOW), state >>> SIZE_SHIFT);
    } else {
      ClaimCodec.putState(out, (byte) state, (int) (entry - eraStarts[eraStarts.length - 1]));
    }
  }

  void copyTo(NameLookupResults found, int place, long entry) {
    long at = offsetOf(entry);
    long state = word(at + STATE);
    found.put(
        place,
        eraOf(entry),
        word(at + ADDRESS),
        (byte) state,
        word(at + SET_HIGH),
        word(at + SET_LOW),
        firstSetSize(state));
  }

  @Override
  public void close() {
    releaseBefore(Integer.MAX_VALUE);
    memory.close();
  }

  private long follow(long newest, long high, long low) {
    for (long entry = newest; entry >= eraStarts[0]; ) {
      long at = offsetOf(entry);
      if (word(at) == high && word(at + LOW) == low) {
        return entry;
      }
      entry -= bytes.get(JAVA_INT_UNALIGNED, at + BACK);
    }
    return NONE;
  }

  /** A round waits while the table is copied, so it grows in few, large steps. */
  private int stepTowardsBudget(long needed) {
    int entries = budget;
    while (entries / GROWTH >= needed) {
      entries /= GROWTH;
    }
    return entries;
  }

  private void grow(int entries) {
    long oldest = eraStarts[0];
    long lastLapBytes = Math.max(0, lapStart - oldest) * ENTRY_BYTES;
    long thisLapBytes = (next - oldest) * ENTRY_BYTES - lastLapBytes;
    var larger = new OffHeapMemory((long) entries * (ENTRY_BYTES + Long.BYTES));
    MemorySegment.copy(
        bytes, (long) capacity * ENTRY_BYTES - lastLapBytes, larger.segment(), 0, lastLapBytes);
    MemorySegment.copy(
        bytes, offsetOf(next) - thisLapBytes, larger.segment(), lastLapBytes, thisLapBytes);
    outgrown.add(new Outgrown(memory, newestEra()));
    releaseBefore(releasedEras);
    memory = larger;
    bytes = larger.segment();
    capacity = entries;
    lapStart = oldest;
    for (long entry = oldest; entry < next; entry++) {
      long at = offsetOf(entry);
      enter(entry, at, word(at), word(at + LOW));
    }
  }

  private void enter(long entry, long at, long high, long low) {
    long bucketAt = bucketOf(low);
    long bucket = word(bucketAt);
    long previous = Math.max(bucket >>> FILTER_BITS, eraStarts[0] - 1);
    long filter = previous < eraStarts[0] ? 0 : bucket & ((1 << FILTER_BITS) - 1);
    bytes.set(JAVA_INT_UNALIGNED, at + BACK, (int) (entry - previous));
    put(bucketAt, entry << FILTER_BITS | filter | filterBits(high));
  }

  private static long filterBits(long high) {
    return (1L << (((high & 0xff) * FILTER_BITS) >>> 8))
        | (1L << (((high & 0xff00) * FILTER_BITS) >>> 16));
  }

  private static long firstSetSize(long state) {
    return (state & GROWN) == 0 ? state >>> SIZE_SHIFT : 0;
  }

  /** The buckets follow the entries. The top of the low half has chosen the partition. */
  private long bucketOf(long low) {
    return (long) capacity * ENTRY_BYTES + (((low & 0xffffffffL) * capacity) >>> 32) * Long.BYTES;
  }

  private long offsetOf(long entry) {
    long place = entry - lapStart;
    return (place + ((place >> 63) & capacity)) * ENTRY_BYTES;
  }

  private long word(long at) {
    return bytes.get(JAVA_LONG_UNALIGNED, at);
  }

  private void put(long at, long value) {
    bytes.set(JAVA_LONG_UNALIGNED, at, value);
  }

  /** The names of an era that has ended, numbered from 0. */
  final class Era {
    final int number;
    private final MemorySegment buffer = bytes.asSlice(0, (long) capacity * ENTRY_BYTES);
    private final long start;
    private final int names;

    @SuppressWarnings("UnusedVariable") // See the table's.
    private long fetched;

    private Era(int number, long first, long end) {
      this.number = number;
      this.start = offsetOf(first);
      this.names = (int) (end - first);
    }

    /** Two longs for each name. */
    long[] fingerprints() {
      long[] all = new long[2 * names];
      for (int name = 0; name < names; name++) {
        all[2 * name] = field(locate(name));
        all[2 * name + 1] = field(locate(name) + LOW);
      }
      return all;
    }

    /** It first fetches all that they need, so that the processor waits for many reads at once. */
    void copyTo(NameRunWriter run, int[] order, int from, int to) {
      run.prefetchRows(prefetch(order, from, to));
      for (int i = from; i < to; i++) {
        copyTo(run, order[i]);
      }
    }

    /** Returns the low halves of their sets' labels. */
    private long[] prefetch(int[] order, int from, int to) {
      long[] setLows = new long[to - from];
      long sum = 0;
      for (int i = from; i < to; i++) {
        long at = locate(order[i]);
        sum += field(at) + field(at + STATE);
        setLows[i - from] = field(at + SET_LOW);
      }
      fetched = sum;
      return setLows;
    }

    private void copyTo(NameRunWriter run, int name) {
      long at = locate(name);
      long state = field(at + STATE);
      run.add(
          field(at),
          field(at + LOW),
          number,
          field(at + ADDRESS),
          (byte) state,
          field(at + SET_HIGH),
          field(at + SET_LOW),
          firstSetSize(state));
    }

    private long locate(int name) {
      long at = start + (long) name * ENTRY_BYTES - buffer.byteSize();
      return at + ((at >> 63) & buffer.byteSize());
    }

    private long field(long at) {
      return buffer.get(JAVA_LONG_UNALIGNED, at);
    }
  }
}
