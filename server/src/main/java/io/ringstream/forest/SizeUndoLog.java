package io.ringstream.forest;

import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.LongStream;

/**
 * An undo log of the sizes that a builder's sets had before it joined them, so that it can be read
 * as a histogram saw it while it goes on building. Only sets that a histogram has seen are noted,
 * and mostly just once after each, so new entities and a growing giant cost nothing. The oldest
 * notes are overwritten.
 *
 * <pre>
 * note = 0 | root (26) | size (37)
 * </pre>
 */
final class SizeUndoLog {
  private static final int RECENT_SLOTS = 4096;

  private final int capacity;
  private long[] notes = {};

  /** Some of the roots noted since the last mark. Missing one only costs a needless note. */
  private int[] recent = {};

  private long written;
  private int watchedBlocks;

  SizeUndoLog(int capacity) {
    this.capacity = capacity;
  }

  long written() {
    return written;
  }

  /** From now on, notes the first change to each set among the first {@code blocks} blocks. */
  void watch(int blocks) {
    if (notes.length == 0) {
      notes = new long[capacity];
      recent = new int[RECENT_SLOTS];
    }
    Arrays.fill(recent, UnionFind.NONE);
    watchedBlocks = blocks;
  }

  void beforeJoin(int root, long size) {
    if (root < watchedBlocks && recent[root % RECENT_SLOTS] != root) {
      recent[root % RECENT_SLOTS] = root;
      notes[(int) (written++ % capacity)] = (long) root << UnionFind.SIZE_BITS | size;
    }
  }

  boolean reachesBackTo(long position) {
    return written - position <= capacity;
  }

  /** The first note after {@code position} for each root in a range, in the order of the roots. */
  long[] since(long position, int fromBlock, int toBlock) {
    var seen = new BitSet();
    LongStream.Builder first = LongStream.builder();
    for (long at = position; at < written; at++) {
      long note = notes[(int) (at % capacity)];
      int root = root(note);
      if (root >= fromBlock && root < toBlock && !seen.get(root - fromBlock)) {
        seen.set(root - fromBlock);
        first.add(note);
      }
    }
    return first.build().sorted().toArray();
  }

  static int root(long note) {
    return (int) (note >>> UnionFind.SIZE_BITS);
  }

  static long size(long note) {
    return note & ((1L << UnionFind.SIZE_BITS) - 1);
  }
}
