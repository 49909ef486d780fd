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

  /** A set with fewer names stays in the processor's cache by itself. */
  private static final int CACHED_NAMES = 4096;

  private final long seed;
  private final KeyList keys = new KeyList();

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
    return keys.size();
  }

  /** The number of a name, which is added if it is new. */
  public int add(byte[] name, int from, int to) {
    return add((int) hash(seed, name, from, to), name, from, to);
  }

  /** Adds some words of a dictionary, and puts each one's number into its place in an array. */
  void addAll(StringDictionary words, int[] wanted, int[] numbersByWord) {
    int[] hashes = new int[wanted.length];
    for (int i = 0; i < wanted.length; i++) {
      hashes[i] = hashOf(words, wanted[i]);
    }
    prefetch(hashes);
    for (int i = 0; i < wanted.length; i++) {
      int word = wanted[i];
      numbersByWord[word] = add(hashes[i], words.bytes(), words.start(word), words.end(word));
    }
  }

  /** The words whose value is at least {@code least}, for {@link #addAll}. */
  static int[] wordsWithAtLeast(int least, int[] valuesByWord) {
    int[] words = new int[valuesByWord.length];
    int count = 0;
    for (int word = 0; word < words.length; word++) {
      words[count] = word;
      count += (least - 1 - valuesByWord[word]) >>> (Integer.SIZE - 1);
    }
    return Arrays.copyOf(words, count);
  }

  /** A new set of the names that have those numbers. */
  public NameHashSet only(BitSet numbers) {
    var some = new NameHashSet(seed);
    numbers.stream().forEach(number -> some.add(bytes(), start(number), end(number)));
    return some;
  }

  /** For each word of a dictionary, its number here, or {@link #ABSENT}. */
  public int[] find(StringDictionary words) {
    int[] hashes = hashesOf(words);
    prefetch(hashes);
    int[] numbers = new int[hashes.length];
    for (int word = 0; word < numbers.length; word++) {
      int slot = slotOf(hashes[word], words.bytes(), words.start(word), words.end(word));
      numbers[word] = (int) slots[slot] - 1;
    }
    return numbers;
  }

  int[] hashes() {
    int[] hashes = new int[size()];
    Arrays.setAll(hashes, number -> (int) hash(seed, bytes(), start(number), end(number)));
    return hashes;
  }

  /** The hashes that a dictionary's words would have here. */
  int[] hashesOf(StringDictionary words) {
    int[] hashes = new int[words.size()];
    for (int word = 0; word < hashes.length; word++) {
      hashes[word] = hashOf(words, word);
    }
    return hashes;
  }

  /** The names, by their numbers. Nothing may be added to the list. */
  KeyList keys() {
    return keys;
  }

  /** The array that {@link #start} and {@link #end} point into, until the next addition. */
  byte[] bytes() {
    return keys.bytes();
  }

  int start(int number) {
    return keys.start(number);
  }

  int end(int number) {
    return keys.end(number);
  }

  /** All numbers, in the unsigned order of their names. */
  int[] sorted() {
    return keys.sorted();
  }

  private int hashOf(StringDictionary words, int word) {
    return (int) hash(seed, words.bytes(), words.start(word), words.end(word));
  }

  /** Brings each hash's first slot, and its name, into the processor's cache, many at once. */
  private void prefetch(int[] hashes) {
    if (size() < CACHED_NAMES) {
      return;
    }
    int[] numbers = new int[hashes.length];
    for (int i = 0; i < hashes.length; i++) {
      long entry = slots[hashes[i] & (slots.length - 1)];
      long differing = (entry >>> Integer.SIZE) ^ Integer.toUnsignedLong(hashes[i]);
      numbers[i] = ((int) entry - 1) | (int) (-differing >> (Long.SIZE - 1));
    }
    keys.prefetch(numbers, 0, numbers.length);
  }

  private int add(int hash, byte[] name, int from, int to) {
    int slot = slotOf(hash, name, from, to);
    if (slots[slot] != 0) {
      return (int) slots[slot] - 1;
    }
    int number = keys.add(name, from, to);
    slots[slot] = (long) hash << Integer.SIZE | (number + 1);
    if (2 * size() > slots.length) {
      rehash();
    }
    return number;
  }

  private int slotOf(int hash, byte[] name, int from, int to) {
    int mask = slots.length - 1;
    for (int slot = hash & mask; ; slot = (slot + 1) & mask) {
      long entry = slots[slot];
      if (entry == 0
          || ((int) (entry >>> Integer.SIZE) == hash
              && keys.isEqual((int) entry - 1, name, from, to))) {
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

  static long mix(long word, long seed) {
    long factor = (seed ^ ODD) | 1;
    return (word * factor) ^ Math.unsignedMultiplyHigh(word, factor);
  }
}
