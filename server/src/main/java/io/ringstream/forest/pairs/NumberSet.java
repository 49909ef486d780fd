package io.ringstream.forest.pairs;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import java.lang.foreign.MemorySegment;
import java.util.function.LongFunction;

/** A bit for each of the {@link AnchorNumbers}, outside the heap. */
public final class NumberSet {
  private final MemorySegment bits;

  public NumberSet(int capacity, LongFunction<MemorySegment> newMemory) {
    bits = newMemory.apply(Math.ceilDiv(capacity, Byte.SIZE));
  }

  /** Returns whether the number is new to the set. */
  public boolean add(int number) {
    byte before = bits.get(JAVA_BYTE, number >>> 3);
    bits.set(JAVA_BYTE, number >>> 3, (byte) (before | (1 << (number & 7))));
    return (before & (1 << (number & 7))) == 0;
  }

  boolean contains(int number) {
    return (bits.get(JAVA_BYTE, number >>> 3) & (1 << (number & 7))) != 0;
  }
}
