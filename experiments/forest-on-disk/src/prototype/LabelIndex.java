package prototype;

/** Numbers distinct labels in the order in which they are first added. */
final class LabelIndex {
  final long[] labels;
  int count;
  private final int[] slots;

  LabelIndex(int maxLabels) {
    this.labels = new long[2 * maxLabels];
    this.slots = new int[4 * Integer.highestOneBit(maxLabels | 1)];
  }

  int add(long high, long low) {
    int mask = slots.length - 1;
    int slot = (int) (low >>> 32) & mask;
    for (; slots[slot] != 0; slot = (slot + 1) & mask) {
      int known = slots[slot] - 1;
      if (labels[2 * known + 1] == low && labels[2 * known] == high) {
        return known;
      }
    }
    labels[2 * count] = high;
    labels[2 * count + 1] = low;
    slots[slot] = ++count;
    return count - 1;
  }
}
