package io.ringstream.model;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.security.SecureRandom;
import java.util.Arrays;

/** Numbers strings in the order of their first appearance. */
final class StringDictionaryBuilder {
  // Seeded, because senders choose the strings and could otherwise make them all collide.
  private static final Hasher64 HASHER = Hashing.komihash5_0(new SecureRandom().nextLong());

  /** Each is a word's number plus one, or 0. At two bytes a slot, they fit the fastest cache. */
  private final char[] slots;

  private final int[] slotOfWord;
  private final int[] ends;
  private byte[] bytes = new byte[1024];
  private int size;
  private int used;

  StringDictionaryBuilder(int maxWords) {
    slots = new char[Integer.highestOneBit(maxWords) * 2];
    slotOfWord = new int[maxWords];
    ends = new int[maxWords];
  }

  int number(byte[] source, int offset, int length) {
    int mask = slots.length - 1;
    int slot = (int) HASHER.hashBytesToLong(source, offset, length) & mask;
    for (; slots[slot] != 0; slot = (slot + 1) & mask) {
      if (is(slots[slot] - 1, source, offset, length)) {
        return slots[slot] - 1;
      }
    }
    if (used + length > bytes.length) {
      bytes = Arrays.copyOf(bytes, 2 * (used + length));
    }
    System.arraycopy(source, offset, bytes, used, length);
    used += length;
    ends[size] = used;
    slotOfWord[size] = slot;
    slots[slot] = (char) ++size;
    return size - 1;
  }

  boolean is(int word, byte[] source, int offset, int length) {
    return Arrays.equals(
        bytes, word == 0 ? 0 : ends[word - 1], ends[word], source, offset, offset + length);
  }

  int usedBytes() {
    return used;
  }

  /** Hands over the words so far, and starts again. */
  StringDictionary take() {
    var dictionary = new StringDictionary(Arrays.copyOf(bytes, used), Arrays.copyOf(ends, size));
    for (int word = 0; word < size; word++) {
      slots[slotOfWord[word]] = 0;
    }
    size = 0;
    used = 0;
    return dictionary;
  }
}
