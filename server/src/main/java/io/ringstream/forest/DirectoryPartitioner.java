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
  private static final int PLACE_BITS = Long.SIZE - KEY_BITS;
  private static final int LABELS_SORTED_TOGETHER = 8;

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
    Objects.checkIndex(labels.length / 2, 1 << PLACE_BITS);
    int[][] places = places(labels);
    for (int[] ofPartition : places) {
      if (ofPartition.length > 1) {
        sort(labels, ofPartition);
      }
    }
    return places;
  }

  /** Keys are uniform, so one pass puts each label of a partition among a few neighbours. */
  private void sort(long[] labels, int[] places) {
    int buckets = Math.ceilDiv(places.length, LABELS_SORTED_TOGETHER);
    int[] starts = new int[buckets + 1];
    for (int place : places) {
      starts[bucket(labels[2 * place + 1], buckets)]++;
    }
    for (int bucket = 0; bucket < buckets; bucket++) {
      starts[bucket + 1] += starts[bucket];
    }
    long[] keyed = new long[places.length];
    for (int place : places) {
      long low = labels[2 * place + 1];
      keyed[--starts[bucket(low, buckets)]] = ((key(low) << PLACE_BITS) ^ Long.MIN_VALUE) | place;
    }
    for (int bucket = 0; bucket < buckets; bucket++) {
      Arrays.sort(keyed, starts[bucket], starts[bucket + 1]);
    }
    Arrays.setAll(places, i -> (int) keyed[i] & ((1 << PLACE_BITS) - 1));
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
