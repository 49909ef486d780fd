package io.ringstream.model;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Bytes;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;

/** Distinct strings, numbered from 0, as UTF-8 laid end to end. Immutable. */
public final class StringDictionary {
  /** For more words than this, building a hash table is quicker than a linear search for each. */
  private static final int MAX_SEARCHES = 32;

  private final byte[] bytes;
  private final int[] ends;

  /** A dictionary with the words of a second one added, and the number that each of those has. */
  record Union(StringDictionary words, int[] numbers) {}

  StringDictionary(byte[] bytes, int[] ends) {
    this.bytes = bytes;
    this.ends = ends;
  }

  public int size() {
    return ends.length;
  }

  /** The array that {@link #start} and {@link #end} point into. Not to be written to. */
  public byte[] bytes() {
    return bytes;
  }

  public int start(int word) {
    return word == 0 ? 0 : ends[word - 1];
  }

  public int end(int word) {
    return ends[word];
  }

  public int length(int word) {
    return end(word) - start(word);
  }

  public String text(int word) {
    return new String(bytes, start(word), length(word), UTF_8);
  }

  /** Only those words, in the same order. */
  StringDictionary only(BitSet words) {
    if (words.cardinality() == size()) {
      return this;
    }
    int[] newEnds = new int[words.cardinality()];
    int count = 0;
    int length = 0;
    for (int word = words.nextSetBit(0); word >= 0; word = words.nextSetBit(word + 1)) {
      length += length(word);
      newEnds[count++] = length;
    }
    ByteBuffer text = ByteBuffer.allocate(length);
    for (int from = words.nextSetBit(0); from >= 0; ) {
      int to = words.nextClearBit(from);
      text.put(bytes, start(from), start(to) - start(from));
      from = words.nextSetBit(to);
    }
    return new StringDictionary(text.array(), newEnds);
  }

  /** Adds the words that are new. */
  Union plus(StringDictionary few) {
    int[] numbers = findAll(few);
    var isNew = new BitSet();
    int count = size();
    for (int word = 0; word < numbers.length; word++) {
      if (numbers[word] < 0) {
        isNew.set(word);
        numbers[word] = count++;
      }
    }
    if (isNew.isEmpty()) {
      return new Union(this, numbers);
    }
    StringDictionary added = few.only(isNew);
    int[] newEnds = Arrays.copyOf(ends, count);
    for (int word = 0; word < added.size(); word++) {
      newEnds[size() + word] = bytes.length + added.end(word);
    }
    return new Union(new StringDictionary(Bytes.concat(bytes, added.bytes), newEnds), numbers);
  }

  /** The number here of each of those words, or -1. */
  private int[] findAll(StringDictionary few) {
    int[] numbers = new int[few.size()];
    if (few.size() <= MAX_SEARCHES) {
      Arrays.setAll(numbers, word -> find(few, word));
    } else {
      var byText = HashMap.<ByteBuffer, Integer>newHashMap(size());
      for (int word = 0; word < size(); word++) {
        byText.put(slice(word), word);
      }
      Arrays.setAll(numbers, word -> byText.getOrDefault(few.slice(word), -1));
    }
    return numbers;
  }

  private ByteBuffer slice(int word) {
    return ByteBuffer.wrap(bytes, start(word), length(word));
  }

  private int find(StringDictionary other, int otherWord) {
    int from = other.start(otherWord);
    int to = other.end(otherWord);
    for (int word = 0, start = 0; word < ends.length; start = ends[word++]) {
      if (ends[word] - start == to - from
          && Arrays.equals(bytes, start, ends[word], other.bytes, from, to)) {
        return word;
      }
    }
    return -1;
  }
}
