package io.ringstream.forest;

import com.google.common.primitives.Longs;
import io.ringstream.forest.file.PagedFileWriter;
import java.util.Arrays;

/** Writes a {@link BucketedRun} from records that arrive in the order of their keys. */
final class BucketedRunWriter {
  /**
   * More buckets would overflow the computation of a bucket. Beyond a billion records, buckets
   * grow.
   */
  private static final int MAX_BUCKETS = 1 << 25;

  private final PagedFileWriter file;
  private final DirectoryPartitioner partitioning;
  private final int buckets;
  private final int unitBytes;
  private final PagedFileWriter.Section lines;
  private final PagedFileWriter.Section records;
  private final long[] filter = new long[BucketedRun.FILTER_WORDS];
  private int bucket;
  private long bucketStart;
  private long count;
  private long recordBytes;
  private long lastKey;

  BucketedRunWriter(
      PagedFileWriter file,
      DirectoryPartitioner partitioning,
      long expectedRecords,
      int unitBytes) {
    this.unitBytes = unitBytes;
    this.file = file;
    this.partitioning = partitioning;
    this.buckets = Math.clamp(expectedRecords / BucketedRun.RECORDS_PER_BUCKET, 1, MAX_BUCKETS);
    this.lines = file.section(BucketedRun.LINES_OFFSET);
    this.records = file.section(BucketedRun.recordsOffset(buckets));
  }

  /** Whether the label with that low half would be the first of its bucket. */
  boolean opensBucket(long low) {
    return count == 0 || partitioning.bucket(low, buckets) != bucket;
  }

  /** Appends the record of that label. */
  void add(long high, long low, byte[] record, int from, int length) {
    announce(high, low, length);
    putAnnounced(record, from, length);
  }

  /** Takes the bytes of one or more records that have been announced. */
  void putAnnounced(byte[] bytes, int from, int length) {
    records.put(bytes, from, length);
  }

  /** Counts the next record, whose bytes may come later. */
  void announce(long high, long low, int length) {
    if (DirectoryPartitioner.key(low) < lastKey) {
      throw new IllegalStateException("the records of a run are out of order");
    }
    lastKey = DirectoryPartitioner.key(low);
    closeBucketsBefore(partitioning.bucket(low, buckets));
    for (int word = 0; word < filter.length; word++) {
      filter[word] |= BucketedRun.filterBit(high, word);
    }
    recordBytes += length;
    count++;
  }

  /** The payload offset after the last record. */
  long endOffset() {
    return records.offset();
  }

  void commit(long... formatFields) {
    closeBucketsBefore(buckets);
    lines.finish();
    records.finish();
    file.commitWithHeader(
        Longs.concat(new long[] {count, buckets, partitioning.partitions()}, formatFields));
  }

  private void closeBucketsBefore(int next) {
    for (; bucket < next; bucket++) {
      long units = recordBytes / unitBytes;
      lines.putLong(bucketStart << BucketedRun.COUNT_BITS | (units - bucketStart));
      for (long word : filter) {
        lines.putLong(word);
      }
      Arrays.fill(filter, 0);
      bucketStart = units;
    }
  }
}
