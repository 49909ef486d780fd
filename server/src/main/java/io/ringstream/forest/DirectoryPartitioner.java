package io.ringstream.forest;

import java.util.Arrays;
import java.util.Objects;

/**
 * Divides labels and stages among the partitions of the directory. A label's <i>key</i> is the top
 * 38 bits of its low half, which is uniform even for the label of a large set. Each partition has
 * one range of keys.
 */
public record DirectoryPartitioner(int partitions) {
  static final int KEY_BITS = 38;

  private static final long KEY_MASK = (1L << KEY_BITS) - 1;

  public int ofLabel(long low) {
    return (int) ((key(low) * partitions) >>> KEY_BITS);
  }

  /** The partition whose replicas store the {@link RetiredStageFile} of that stage. */
  public int ofStage(int stage) {
    return stage % partitions;
  }

  /** Like {@link #sortedPlaces}, but the places of each partition keep their order. */
  public int[][] places(long[] labels) {
    int[] counts = new int[partitions];
    for (int place = 0; place < labels.length / 2; place++) {
      counts[ofLabel(labels[2 * place + 1])]++;
    }
    int[][] places = new int[partitions][];
    int[] none = {};
    Arrays.setAll(places, partition -> counts[partition] == 0 ? none : new int[counts[partition]]);
    for (int place = labels.length / 2 - 1; place >= 0; place--) {
      int partition = ofLabel(labels[2 * place + 1]);
      places[partition][--counts[partition]] = place;
    }
    return places;
  }

  /**
   * Returns, for each partition, the places of its labels in the order of their keys.
   *
   * @param labels two longs each
   */
  public int[][] sortedPlaces(long[] labels) {
    int placeBits = Long.SIZE - KEY_BITS;
    long[] keyed = new long[Objects.checkIndex(labels.length / 2, 1 << placeBits)];
    int[] counts = new int[partitions];
    for (int place = 0; place < keyed.length; place++) {
      keyed[place] = ((key(labels[2 * place + 1]) << placeBits) ^ Long.MIN_VALUE) | place;
      counts[ofLabel(labels[2 * place + 1])]++;
    }
    Arrays.sort(keyed);
    int[][] places = new int[partitions][];
    for (int partition = 0, next = 0; partition < partitions; partition++) {
      places[partition] = new int[counts[partition]];
      for (int i = 0; i < counts[partition]; i++) {
        places[partition][i] = (int) keyed[next++] & ((1 << placeBits) - 1);
      }
    }
    return places;
  }

  static long key(long low) {
    return low >>> (Long.SIZE - KEY_BITS);
  }

  /** The smallest low half of the partition, unsigned. After the last partition it is 0 again. */
  public long firstLow(int partition) {
    return firstKey(partition) << (Long.SIZE - KEY_BITS);
  }

  long firstKey(int partition) {
    return Math.ceilDiv((long) partition << KEY_BITS, partitions);
  }

  /** Divides the label's partition into equal buckets, in the order of the keys. */
  int bucket(long low, int buckets) {
    return (int) ((((key(low) * partitions) & KEY_MASK) * buckets) >>> KEY_BITS);
  }

  /** Estimates how many of its bucket's {@code records} precede the label, as keys are uniform. */
  long rankInBucket(long low, int buckets, long records) {
    return ((((key(low) * partitions) & KEY_MASK) * buckets & KEY_MASK) * records) >>> KEY_BITS;
  }
}
