package io.ringstream.forest;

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

  static long key(long low) {
    return low >>> (Long.SIZE - KEY_BITS);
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
