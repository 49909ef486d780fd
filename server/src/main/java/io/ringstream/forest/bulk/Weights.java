package io.ringstream.forest.bulk;

import io.ringstream.model.Label;

/** Keeps, in a batch, how many names each vertex stands for, and their smallest fingerprint. */
record Weights(VertexBatch batch) {
  private static final int COUNT = 0;
  private static final int SMALLEST_LOW = 1;
  private static final int SMALLEST_HIGH = 2;

  void add(int number, long count, long low, long high) {
    long before = count(number);
    if (before == 0 || Label.isSmaller(high, low, smallestHigh(number), smallestLow(number))) {
      batch.set(number, SMALLEST_LOW, low);
      batch.set(number, SMALLEST_HIGH, high);
    }
    batch.set(number, COUNT, before + count);
  }

  long count(int number) {
    return batch.get(number, COUNT);
  }

  long smallestLow(int number) {
    return batch.get(number, SMALLEST_LOW);
  }

  long smallestHigh(int number) {
    return batch.get(number, SMALLEST_HIGH);
  }
}
