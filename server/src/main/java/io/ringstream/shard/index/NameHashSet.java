package io.ringstream.shard.index;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.ringstream.model.StringDictionary;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * A hash set of byte strings, numbered from 0 in the order of their arrival. It works on the bytes
 * of a chunk's dictionary, without making a string of each.
 */
public final class NameHashSet {
  public static final int ABSENT = -1;

  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final long ODD = 0x9e3779b97f4a7c15L;

  private final long seed;
  private byte[] bytes = new byte[256];
  private int[] starts = new int[16];
  private int size;

  /** The high half of a slot is part of the name's hash, and the low half its number plus one. */
  private long[] slots = new long[32];

  /** {@code seed} must be secret, so that nobody can choose names that collide. */
  public NameHashSet(long seed) {
    this.seed = seed;
  }

  /** Each name has its place in the list as its number, provided that none is repeated. */
  public static NameHashSet of(long seed, List<String> names) {
    var table = new NameHashSet(seed);
    for (String name : names) {
      byte[] utf8 = name.getBytes(UTF_8);
      table.add(utf8, 0, utf8.length);
    }
    return table;
  }

  /** Only for finding a slot: it is too weak to stand for the name. */
  public static long hash(long seed, byte[] name, int from, int to) {
    // Unless it is mixed first, a change of the length can cancel a change of the first byte.
    long hash = mix(seed + to - from, seed);
    int at = from;
    for (; at + Long.BYTES < to; at += Long.BYTES) {
      hash = mix(hash ^ (long) WORDS.get(name, at), seed);
    }
    long last = 0;
    if (to - from >= Long.BYTES) {
      last = (long) WORDS.get(name, to - Long.BYTES);
    } else {
      for (; at < to; at++) {
        last = last << Byte.SIZE | (name[at] & 0xff);
      }
    }
    return mix(mix(hash ^ last, seed), seed);
  }

  public int size() {
    return size;
  }

  /** The number of a name, which is added if it is new. */
  public int add(byte[] name, int from, int to) {
    int hash = (int) hash(seed, name, from, to);
    int slot = slotOf(hash, name, from, to);
    if (slots[slot] != 0) {
      return (int) slots[slot] - 1;
    }
    int number = append(name, from, to);
    slots[slot] = (long) hash << Integer.SIZE | (number + 1);
    if (2 * size > slots.length) {
      rehash();
    }
    return number;
  }

  /** A new set of the names that have those numbers. */
  public NameHashSet only(BitSet numbers) {
    var some = new NameHashSet(seed);
    numbers.stream().forEach(number -> some.add(bytes, start(number), end(number)));
    return some;
  }

  /** For each word of a dictionary, its number here, or {@link #ABSENT}. */
  public int[] find(StringDictionary words) {
    int[] numbers = new int[words.size()];
    for (int word = 0; word < numbers.length; word++) {
      int from = words.start(word);
      int to = words.end(word);
      int hash = (int) hash(seed, words.bytes(), from, to);
      numbers[word] = (int) slots[slotOf(hash, words.bytes(), from, to)] - 1;
    }
    return numbers;
  }

  int[] hashes() {
    int[] hashes = new int[size];
    Arrays.setAll(hashes, number -> (int) hash(seed, bytes, start(number), end(number)));
    return hashes;
  }

  /** The hashes that a dictionary's words would have here. */
  int[] hashesOf(StringDictionary words) {
    int[] hashes = new int[words.size()];
    Arrays.setAll(
        hashes, word -> (int) hash(seed, words.bytes(), words.start(word), words.end(word)));
    return hashes;
  }

  /** Adds a string that is known to be new, and will never be looked up. */
  int append(byte[] name, int from, int to) {
    int start = starts[size];
    int end = start + to - from;
    if (end > bytes.length) {
      bytes = Arrays.copyOf(bytes, end + end / 2);
    }
    if (size + 2 > starts.length) {
      starts = Arrays.copyOf(starts, 2 * starts.length);
    }
    System.arraycopy(name, from, bytes, start, to - from);
    starts[size + 1] = end;
    return size++;
  }

  /** The array that {@link #start} and {@link #end} point into, until the next addition. */
  byte[] bytes() {
    return bytes;
  }

  int start(int number) {
    return starts[number];
  }

  int end(int number) {
    return starts[number + 1];
  }

  /** All numbers, in the unsigned order of their strings. There must be fewer than 2^23. */
  int[] sorted() {
    long[] entries = new long[size];
    Arrays.setAll(entries, number -> number);
    sort(entries, 0, size, 0);
    int[] numbers = new int[size];
    Arrays.setAll(numbers, i -> numberIn(entries[i]));
    return numbers;
  }

  /**
   * A most-significant-digit sort of strings that agree on their first {@code depth} bytes. An
   * entry holds a string's next five bytes above its number, so each pass sorts plain longs.
   */
  private void sort(long[] entries, int from, int to, int depth) {
    boolean anyLonger = false;
    for (int i = from; i < to; i++) {
      int number = numberIn(entries[i]);
      int at = start(number) + depth;
      int end = end(number);
      long digit = 0;
      for (int next = at; next < at + 5; next++) {
        digit = digit << Byte.SIZE | (next < end ? bytes[next] & 0xff : 0);
      }
      entries[i] = digit << 23 | number;
      anyLonger |= at < end;
    }
    if (!anyLonger) {
      // They differ only in how many zeros they end with, and the shorter comes first.
      for (int i = from; i < to; i++) {
        int number = numberIn(entries[i]);
        entries[i] = (long) (end(number) - start(number)) << 23 | number;
      }
    }
    Arrays.sort(entries, from, to);
    for (int first = from, next; anyLonger && first < to; first = next) {
      next = first + 1;
      while (next < to && entries[next] >>> 23 == entries[first] >>> 23) {
        next++;
      }
      if (next - first > 1) {
        sort(entries, first, next, depth + 5);
      }
    }
  }

  private static int numberIn(long entry) {
    return (int) entry & ((1 << 23) - 1);
  }

  private int slotOf(int hash, byte[] name, int from, int to) {
    int mask = slots.length - 1;
    for (int slot = hash & mask; ; slot = (slot + 1) & mask) {
      long entry = slots[slot];
      int number = (int) entry - 1;
      if (entry == 0
          || ((int) (entry >>> Integer.SIZE) == hash
              && Arrays.equals(bytes, start(number), end(number), name, from, to))) {
        return slot;
      }
    }
  }

  private void rehash() {
    long[] old = slots;
    slots = new long[2 * old.length];
    int mask = slots.length - 1;
    for (long entry : old) {
      if (entry != 0) {
        int slot = (int) (entry >>> Integer.SIZE) & mask;
        while (slots[slot] != 0) {
          slot = (slot + 1) & mask;
        }
        slots[slot] = entry;
      }
    }
  }

  private static long mix(long word, long seed) {
    long factor = (seed ^ ODD) | 1;
    return (word * factor) ^ Math.unsignedMultiplyHigh(word, factor);
  }
}
