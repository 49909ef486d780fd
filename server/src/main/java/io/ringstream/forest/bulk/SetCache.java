package io.ringstream.forest.bulk;

import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import java.lang.foreign.MemorySegment;

/**
 * Remembers the sets of the names that are used most. A lookup reads one line of the processor's
 * cache. An <i>entry</i> is the offset of a set.
 *
 * <pre>
 * line = 3 fingerprints (16 bytes each) | 3 sets (i32) | state (i32)
 * state = a byte for each name, with a count of its uses and its mark
 * </pre>
 */
final class SetCache {
  static final long ABSENT = -1;

  private static final int LINE_BYTES = 64;
  private static final int WAYS = 3;
  private static final int FINGERPRINT_BYTES = 16;
  private static final int SETS = WAYS * FINGERPRINT_BYTES;
  private static final int STATE = SETS + WAYS * Integer.BYTES;
  private static final int MARK = 0x80;
  private static final int COUNT_PER_USE = 2;
  private static final int MAX_COUNT = 31;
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
    int state = memory.get(JAVA_INT_UNALIGNED, line + STATE);
    int more = Math.min(COUNT_PER_USE, MAX_COUNT - count(state, way));
    memory.set(JAVA_INT_UNALIGNED, line + STATE, state + inWay(more, way));
    return line + SETS + (long) way * Integer.BYTES;
  }

  /** Marks the name while it is here, and returns false if it had the mark already. */
  boolean mark(long low, long high) {
    long line = lineOf(high);
    int way = wayOf(line, low, high);
    int state = memory.get(JAVA_INT_UNALIGNED, line + STATE);
    memory.set(JAVA_INT_UNALIGNED, line + STATE, state | inWay(MARK, way));
    return way == WAYS || (state & inWay(MARK, way)) == 0;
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
    int state = memory.get(JAVA_INT_UNALIGNED, line + STATE);
    int way =
        Math.min(count(state, 0) << 2, Math.min(count(state, 1) << 2 | 1, count(state, 2) << 2 | 2))
            & 3;
    if (++puts % PUTS_PER_AGING == 0) {
      for (int each = 0; each < WAYS; each++) {
        state -= count(state, each) > 1 ? inWay(1, each) : 0;
      }
    }
    memory.set(
        JAVA_INT_UNALIGNED,
        line + STATE,
        (state & ~inWay(MARK | MAX_COUNT, way)) | inWay(COUNT_PER_USE, way));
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

  private static int count(int state, int way) {
    return (state >>> (way * Byte.SIZE)) & MAX_COUNT;
  }

  private static int inWay(int bits, int way) {
    return bits << (way * Byte.SIZE);
  }

  private long lineOf(long high) {
    return Math.unsignedMultiplyHigh(high, lines) * LINE_BYTES;
  }

  private static int oneIfEqual(long a, long b) {
    return Long.numberOfLeadingZeros(a ^ b) >>> 6;
  }
}
