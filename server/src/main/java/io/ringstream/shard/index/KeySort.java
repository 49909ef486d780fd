package io.ringstream.shard.index;

import java.util.Arrays;

/**
 * A most-significant-digit radix sort of a {@link KeyList}. It works on one <i>word</i> of each key
 * at a time, and takes its digits only from the bits in which those words differ. So the long
 * prefixes that names share cost one read each, and no pass.
 *
 * <pre>
 * word = the key's next 7 bytes, padded with zeros | how many bytes it has left, up to 8, u8
 * </pre>
 */
final class KeySort {
  /** The heap that sorting takes for each key. */
  static final int BYTES_PER_KEY = 2 * (Long.BYTES + Integer.BYTES);

  private static final int WORD_BYTES = 7;
  private static final int MAX_DIGIT_BITS = 11;
  private static final int MAX_INSERTION_SORT = 24;

  private final KeyList keys;
  private final int[] numbers;
  private final long[] words;
  private final int[] spareNumbers;
  private final long[] spareWords;
  private final int[] digitStarts;

  KeySort(KeyList keys) {
    this.keys = keys;
    numbers = new int[keys.size()];
    words = new long[keys.size()];
    spareNumbers = new int[keys.size()];
    spareWords = new long[keys.size()];
    digitStarts = new int[1 << digitBits(keys.size())];
    Arrays.setAll(numbers, number -> number);
  }

  int[] sort() {
    if (numbers.length > 1) {
      readWords(0, numbers.length, 0);
      sort(0, numbers.length, 0);
    }
    return numbers;
  }

  /** Sorts keys that agree on the bytes before {@code offset}, and whose words start there. */
  private void sort(int from, int to, int offset) {
    int at = offset;
    long differing = differingBits(from, to);
    while (differing == 0) {
      if ((words[from] & 0xff) <= WORD_BYTES) {
        return;
      }
      at += WORD_BYTES;
      readWords(from, to, at);
      differing = differingBits(from, to);
    }
    long sortedBits = -1;
    if (to - from <= MAX_INSERTION_SORT) {
      sortByInsertion(from, to);
    } else {
      sortedBits = highestBits(differing, digitBits(to - from));
      sortByDigit(from, to, sortedBits);
    }
    for (int first = from, next; first < to; first = next) {
      next = first + 1;
      while (next < to && ((words[next] ^ words[first]) & sortedBits) == 0) {
        next++;
      }
      if (next - first > 1) {
        sort(first, next, at);
      }
    }
  }

  private void readWords(int from, int to, int offset) {
    byte[] bytes = keys.bytes();
    for (int i = from; i < to; i++) {
      int start = keys.start(numbers[i]) + offset;
      int left = Math.min(keys.end(numbers[i]) - start, Long.BYTES);
      long padding = -1L >>> (Byte.SIZE * Math.min(left, WORD_BYTES));
      words[i] = (KeyList.longAt(bytes, start) & ~padding) | left;
    }
  }

  private long differingBits(int from, int to) {
    long first = words[from];
    long bits = 0;
    for (int i = from + 1; i < to; i++) {
      bits |= words[i] ^ first;
    }
    return bits;
  }

  private void sortByInsertion(int from, int to) {
    for (int i = from + 1; i < to; i++) {
      long word = words[i];
      int number = numbers[i];
      int at = i;
      for (; at > from && Long.compareUnsigned(words[at - 1], word) > 0; at--) {
        words[at] = words[at - 1];
        numbers[at] = numbers[at - 1];
      }
      words[at] = word;
      numbers[at] = number;
    }
  }

  private void sortByDigit(int from, int to, long digitMask) {
    int digits = 1 << Long.bitCount(digitMask);
    Arrays.fill(digitStarts, 0, digits, 0);
    for (int i = from; i < to; i++) {
      digitStarts[(int) Long.compress(words[i], digitMask)]++;
    }
    for (int digit = 0, start = 0; digit < digits; digit++) {
      int count = digitStarts[digit];
      digitStarts[digit] = start;
      start += count;
    }
    for (int i = from; i < to; i++) {
      int at = digitStarts[(int) Long.compress(words[i], digitMask)]++;
      spareWords[at] = words[i];
      spareNumbers[at] = numbers[i];
    }
    System.arraycopy(spareWords, 0, words, from, to - from);
    System.arraycopy(spareNumbers, 0, numbers, from, to - from);
  }

  /** Text uses only some of the values of its bits, so there may be more digits than keys. */
  private static int digitBits(int keys) {
    return Math.min(MAX_DIGIT_BITS, Integer.SIZE + 1 - Integer.numberOfLeadingZeros(keys));
  }

  private static long highestBits(long bits, int count) {
    return Long.expand(-1L << Math.max(0, Long.bitCount(bits) - count), bits);
  }
}
