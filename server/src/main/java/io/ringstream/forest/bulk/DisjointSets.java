package io.ringstream.forest.bulk;

import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;

import java.lang.foreign.MemorySegment;

/** A union-find over the numbers from 0, in which a set's root is its smallest number. */
final class DisjointSets {
  /** How far below each number its parent is, so that fresh memory holds only roots. */
  private final MemorySegment distances;

  DisjointSets(TaskContext context, int capacity) {
    distances = context.newMemory((long) capacity * Integer.BYTES);
  }

  int root(int number) {
    int at = number;
    for (int up = distance(at); up != 0; up = distance(at)) {
      int twoUp = up + distance(at - up);
      distances.setAtIndex(JAVA_INT_UNALIGNED, at, twoUp);
      at -= twoUp;
    }
    return at;
  }

  /** Returns false if they were in one set already. */
  boolean join(int a, int b) {
    int rootA = root(a);
    int rootB = root(b);
    distances.setAtIndex(JAVA_INT_UNALIGNED, Math.max(rootA, rootB), Math.abs(rootA - rootB));
    return rootA != rootB;
  }

  /** Undoes all joins, given that only the first {@code used} numbers had any. */
  void clear(int used) {
    distances.asSlice(0, (long) used * Integer.BYTES).fill((byte) 0);
  }

  private int distance(int number) {
    return distances.getAtIndex(JAVA_INT_UNALIGNED, number);
  }
}
