package io.ringstream.forest;

import io.ringstream.forest.file.PagedFileWriter;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** Writes a {@link DirectoryRun} from records that arrive in the order of their keys. */
final class DirectoryRunWriter {
  /**
   * More buckets would overflow the computation of a bucket. Beyond a billion records, buckets
   * grow.
   */
  private static final int MAX_BUCKETS = 1 << 25;

  private final PagedFileWriter file;
  private final DirectoryPartitioner partitioning;
  private final int buckets;
  private final PagedFileWriter.Section lines;
  private final PagedFileWriter.Section records;
  private final long[] filter = new long[DirectoryRun.FILTER_WORDS];
  private int bucket;
  private long bucketStart;
  private long count;
  private long lastKey;

  DirectoryRunWriter(
      PagedFileWriter file, DirectoryPartitioner partitioning, long expectedRecords) {
    this.file = file;
    this.partitioning = partitioning;
    this.buckets = Math.clamp(expectedRecords / DirectoryRun.RECORDS_PER_BUCKET, 1, MAX_BUCKETS);
    this.lines = file.section(DirectoryRun.LINES_OFFSET);
    this.records = file.section(DirectoryRun.recordsOffset(buckets));
  }

  /** Appends the record at that offset of the buffer. */
  void add(ByteBuffer in, int at) {
    long low = in.getLong(at + Long.BYTES);
    if (DirectoryPartitioner.key(low) < lastKey) {
      throw new IllegalStateException("the records of a run are out of order");
    }
    lastKey = DirectoryPartitioner.key(low);
    closeBucketsBefore(partitioning.bucket(low, buckets));
    long high = in.getLong(at);
    for (int word = 0; word < filter.length; word++) {
      filter[word] |= DirectoryRun.filterBit(high, word);
    }
    records.put(in.array(), at, DirectoryRun.RECORD_BYTES);
    count++;
  }

  void commit() {
    closeBucketsBefore(buckets);
    lines.finish();
    records.finish();
    file.commitWithHeader(count, buckets, partitioning.partitions());
  }

  private void closeBucketsBefore(int next) {
    for (; bucket < next; bucket++) {
      lines.putLong(bucketStart << DirectoryRun.COUNT_BITS | (count - bucketStart));
      for (long word : filter) {
        lines.putLong(word);
      }
      Arrays.fill(filter, 0);
      bucketStart = count;
    }
  }
}
