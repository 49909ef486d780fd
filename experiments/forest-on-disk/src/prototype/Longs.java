package prototype;

import java.util.Arrays;

/** A growing list of longs. Every message is one. */
final class Longs {
  long[] values = new long[64];
  int size;

  Longs add(long value) {
    reserve(1);
    values[size++] = value;
    return this;
  }

  Longs add(long first, long second) {
    return add(first).add(second);
  }

  Longs add(long[] source, int from, int count) {
    reserve(count);
    System.arraycopy(source, from, values, size, count);
    size += count;
    return this;
  }

  Longs add(long[] source) {
    return add(source, 0, source.length);
  }

  long[] toArray() {
    return Arrays.copyOf(values, size);
  }

  static Longs[] lists(int count) {
    var lists = new Longs[count];
    Arrays.setAll(lists, _ -> new Longs());
    return lists;
  }

  private void reserve(int more) {
    if (size + more > values.length) {
      values = Arrays.copyOf(values, Math.max(size + more, 2 * values.length));
    }
  }
}
