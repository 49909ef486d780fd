package io.ringstream.forest;

import java.util.Arrays;

/** Numbers distinct labels in the order in which they are first added. */
public final class LabelSet {
  private long[] labels;
  private int[] slots;
  private int size;

  public LabelSet(int expected) {
    this.labels = new long[2 * (expected | 1)];
    this.slots = new int[Integer.highestOneBit(expected | 1) * 4];
  }

  public int size() {
    return size;
  }

  public long high(int number) {
    return labels[2 * number];
  }

  public long low(int number) {
    return labels[2 * number + 1];
  }

  /** Two longs for each label, and then spare room. It is valid until the next addition. */
  public long[] words() {
    return labels;
  }

  public int add(long high, long low) {
    int slot = slotOf(high, low);
    if (slots[slot] != 0) {
      return slots[slot] - 1;
    }
    if (2 * size == labels.length) {
      grow();
      slot = slotOf(high, low);
    }
    labels[2 * size] = high;
    labels[2 * size + 1] = low;
    slots[slot] = ++size;
    return size - 1;
  }

  /** The label's number, or else -1. */
  int find(long high, long low) {
    return slots[slotOf(high, low)] - 1;
  }

  long[] toArray() {
    return Arrays.copyOf(labels, 2 * size);
  }

  /** The slot that has the label, or else the empty one that it would take. */
  private int slotOf(long high, long low) {
    int slot = (int) low & (slots.length - 1);
    while (slots[slot] != 0 && (high(slots[slot] - 1) != high || low(slots[slot] - 1) != low)) {
      slot = (slot + 1) & (slots.length - 1);
    }
    return slot;
  }

  private void grow() {
    labels = Arrays.copyOf(labels, 4 * labels.length);
    slots = new int[4 * slots.length];
    for (int number = 0; number < size; number++) {
      slots[slotOf(high(number), low(number))] = number + 1;
    }
  }
}
