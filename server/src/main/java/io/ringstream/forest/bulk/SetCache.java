package io.ringstream.forest.bulk;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import java.lang.foreign.MemorySegment;

/**
 * Remembers the sets of the names that are used most. A lookup reads one line of the processor's
 * cache. An <i>entry</i> is the offset of a set.
 *
 * <pre>
 * line = 3 fingerprints (16 bytes each) | 3 sets (i32) | 3 counts of uses (i8) | 3 marks (1 bit)
 * </pre>
 */
final class SetCache {
  static final long ABSENT = -1;

  private static final int LINE_BYTES = 64;
  private static final int WAYS = 3;
  private static final int FINGERPRINT_BYTES = 16;
  private static final int SETS = WAYS * FINGERPRINT_BYTES;
  private static final int COUNTS = SETS + WAYS * Integer.BYTES;
  private static final int MARKS = COUNTS + WAYS;
  private static final int COUNT_PER_USE = 2;
  private static final int MAX_COUNT = 30;
  private static final int PUTS_PER_AGING = 8;

  private final TaskContext context;
  private final MemorySegment memory;
  private final long lines;
  private int puts;

  /** It is made no larger than that many names need. */
  SetCache(TaskContext context, long maxBytes, long names) {
    this.context = context;
    lines = Math.max(1, Math.min(maxBytes / LINE_BYTES, names / WAYS));
    memory = context.newMemory(lines * LINE_BYTES);
  }

  /** Reads the lines of the names whose high halves are at those places, so that misses overlap. */
  void prefetch(long[] words, int from, int to, int stride) {
    long sum = 0;
    for (int at = from; at < to; at += stride) {
      sum += memory.get(JAVA_LONG_UNALIGNED, lineOf(words[at]));
    }
    context.prefetched = sum;
  }

  /** Counts a use of the name, and returns its entry. */
  long use(long low, long high) {
    long line = lineOf(high);
    int way = wayOf(line, low, high);
    if (way == WAYS) {
      return ABSENT;
    }
    setCount(line, way, Math.min(MAX_COUNT, count(line, way) + COUNT_PER_USE));
    return line + SETS + (long) way * Integer.BYTES;
  }

  /** Marks the name while it is here, and returns false if it had the mark already. */
  boolean mark(long low, long high) {
    long line = lineOf(high);
    int way = wayOf(line, low, high);
    int marks = memory.get(JAVA_BYTE, line + MARKS);
    memory.set(JAVA_BYTE, line + MARKS, (byte) (marks | 1 << way));
    return way == WAYS || (marks & 1 << way) == 0;
  }

  int set(long entry) {
    return memory.get(JAVA_INT_UNALIGNED, entry);
  }

  void replaceSet(long entry, int set) {
    memory.set(JAVA_INT_UNALIGNED, entry, set);
  }

  /** Puts an absent name in the place of its line's least used. */
  void put(long low, long high, int set) {
    long line = lineOf(high);
    int way =
        Math.min(count(line, 0) << 2, Math.min(count(line, 1) << 2 | 1, count(line, 2) << 2 | 2))
            & 3;
    if (++puts % PUTS_PER_AGING == 0) {
      for (int each = 0; each < WAYS; each++) {
        int count = count(line, each);
        setCount(line, each, Math.max(Math.min(count, 1), count - 1));
      }
    }
    setCount(line, way, COUNT_PER_USE);
    memory.set(JAVA_BYTE, line + MARKS, (byte) (memory.get(JAVA_BYTE, line + MARKS) & ~(1 << way)));
    long at = line + (long) way * FINGERPRINT_BYTES;
    memory.set(JAVA_LONG_UNALIGNED, at, high);
    memory.set(JAVA_LONG_UNALIGNED, at + Long.BYTES, low);
    replaceSet(line + SETS + (long) way * Integer.BYTES, set);
  }

  void clear() {
    memory.fill((byte) 0);
  }

  /** Returns {@link #WAYS} if the name is absent. */
  private int wayOf(long line, long low, long high) {
    // Without branches, because the way cannot be predicted.
    int way =
        Math.max(
            oneIfEqual(memory.get(JAVA_LONG_UNALIGNED, line + FINGERPRINT_BYTES), high),
            2 * oneIfEqual(memory.get(JAVA_LONG_UNALIGNED, line + 2 * FINGERPRINT_BYTES), high));
    long at = line + (long) way * FINGERPRINT_BYTES;
    return memory.get(JAVA_LONG_UNALIGNED, at) == high
            && memory.get(JAVA_LONG_UNALIGNED, at + Long.BYTES) == low
        ? way
        : WAYS;
  }

  private int count(long line, int way) {
    return memory.get(JAVA_BYTE, line + COUNTS + way);
  }

  private void setCount(long line, int way, int count) {
    memory.set(JAVA_BYTE, line + COUNTS + way, (byte) count);
  }

  private long lineOf(long high) {
    return Math.unsignedMultiplyHigh(high, lines) * LINE_BYTES;
  }

  private static int oneIfEqual(long a, long b) {
    return Long.numberOfLeadingZeros(a ^ b) >>> 6;
  }
}
