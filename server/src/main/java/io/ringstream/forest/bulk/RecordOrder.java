package io.ringstream.forest.bulk;

import java.util.Arrays;

/**
 * Sorts records that fit the processor's cache, by a stable radix sort of their offsets. A record's
 * key is its first words, unsigned.
 */
final class RecordOrder {
  private static final int MAX_FOR_INSERTION = 24;

  private final int width;
  private final int keyWords;
  private long[] records = {};
  private int[] offsets = {};
  private int[] unsorted = {};
  private int[] digitEnds = {};

  RecordOrder(int width, int keyWords) {
    this.width = width;
    this.keyWords = keyWords;
  }

  /** Returns the offsets of the first {@code count} records, in an array that is reused. */
  int[] sort(long[] words, int count) {
    records = words;
    if (offsets.length < count) {
      offsets = new int[words.length / width];
      unsorted = new int[offsets.length];
      digitEnds = new int[digitsFor(offsets.length)];
    }
    for (int i = 0; i < count; i++) {
      offsets[i] = i * width;
    }
    distribute(0, count, 0, digitEnds);
    insertionSort(count);
    return offsets;
  }

  /** The least shift that leaves a difference of up to {@code range} under a power of two. */
  static int shiftFor(long range, int digits) {
    return Math.max(0, Long.numberOfLeadingZeros(digits - 1) - Long.numberOfLeadingZeros(range));
  }

  private static int digitsFor(int records) {
    return 2 * Integer.highestOneBit(records);
  }

  /** Leaves every record within a few places of its own. */
  private void distribute(int from, int to, int word, int[] ends) {
    long min = Long.MAX_VALUE;
    long max = Long.MIN_VALUE;
    for (int i = from; i < to; i++) {
      long key = records[offsets[i] + word] ^ Long.MIN_VALUE;
      min = Math.min(min, key);
      max = Math.max(max, key);
    }
    if (min == max) {
      if (word + 1 < keyWords) {
        distribute(from, to, word + 1, ends);
      }
      return;
    }
    int shift = shiftFor(max - min, digitsFor(to - from));
    int digits = (int) ((max - min) >>> shift) + 1;
    if (countingSort(from, to, word, min ^ Long.MIN_VALUE, shift, digits, ends)
        > MAX_FOR_INSERTION) {
      for (int digit = 0, start = from; digit < digits; start = ends[digit++]) {
        if (ends[digit] - start > MAX_FOR_INSERTION) {
          distribute(start, ends[digit], word, new int[digitsFor(ends[digit] - start)]);
        }
      }
    }
  }

  /** Returns the most records that one digit has. */
  private int countingSort(
      int from, int to, int word, long min, int shift, int digits, int[] ends) {
    Arrays.fill(ends, 0, digits, 0);
    System.arraycopy(offsets, from, unsorted, from, to - from);
    for (int i = from; i < to; i++) {
      ends[(int) ((records[unsorted[i] + word] - min) >>> shift)]++;
    }
    int most = 0;
    for (int digit = 0, start = from; digit < digits; digit++) {
      int count = ends[digit];
      most = Math.max(most, count);
      ends[digit] = start;
      start += count;
    }
    for (int i = from; i < to; i++) {
      offsets[ends[(int) ((records[unsorted[i] + word] - min) >>> shift)]++] = unsorted[i];
    }
    return most;
  }

  private void insertionSort(int count) {
    for (int i = 1; i < count; i++) {
      int moving = offsets[i];
      int place = i;
      for (; place > 0 && precedes(moving, offsets[place - 1]); place--) {
        offsets[place] = offsets[place - 1];
      }
      offsets[place] = moving;
    }
  }

  private boolean precedes(int a, int b) {
    int word = 0;
    while (records[a + word] == records[b + word] && word + 1 < keyWords) {
      word++;
    }
    return Long.compareUnsigned(records[a + word], records[b + word]) < 0;
  }
}
