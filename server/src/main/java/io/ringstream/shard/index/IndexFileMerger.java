package io.ringstream.shard.index;

import io.ringstream.model.search.SearchKeys;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/** Merges files of the index into one, a few thousand entries at a time. */
final class IndexFileMerger implements AutoCloseable {
  private static final int STEP_ENTRIES = 32_768;

  private final IndexRunWriter writer;
  private final List<IndexRunFile> files = new ArrayList<>();

  /** A binary heap, by key and then by order of adding, of the inputs that have entries left. */
  private Input[] heap = new Input[0];

  private int heapSize;
  private final byte[] key = new byte[IndexRunFile.MAX_KEY_BYTES];
  private int keyLength;
  private int[] buckets = new int[1024];

  /** What an input's keys mean for the result. */
  enum Role {
    /** They are all kept. */
    ADDS,
    /** Its second keys are kept unless a deleting input has them. */
    OLD,
    DELETES
  }

  private record Input(
      IndexFileCursor cursor, int order, Role role, int firstBucket, BitSet leftOut) {
    boolean precedes(Input other) {
      int byKey = cursor.compareKeyTo(other.cursor);
      return byKey != 0 ? byKey < 0 : order < other.order;
    }
  }

  IndexFileMerger(IndexRunWriter writer) {
    this.writer = writer;
  }

  /**
   * Takes over a file, before the first step.
   *
   * @param firstBucket the number in the result of this file's bucket 0
   * @param leftOut those of its buckets that the result is not to have
   */
  void add(IndexRunFile file, Role role, int firstBucket, BitSet leftOut) throws IOException {
    files.add(file);
    var cursor = new IndexFileCursor(file);
    if (cursor.seek(new byte[0], 0, 0)) {
      heap = Arrays.copyOf(heap, ++heapSize);
      heap[heapSize - 1] = new Input(cursor, files.size(), role, firstBucket, leftOut);
      Arrays.sort(heap, (one, other) -> one.precedes(other) ? -1 : 1);
    }
  }

  long writtenBytes() {
    return writer.writtenBytes();
  }

  /** Does some more of the work. True once the file is finished. */
  boolean step() throws IOException {
    for (int entries = 0; entries < STEP_ENTRIES && heapSize > 0; ) {
      entries += mergeNextKey();
    }
    if (heapSize == 0) {
      writer.finish();
    }
    return heapSize == 0;
  }

  @Override
  public void close() throws IOException {
    writer.close();
    for (IndexRunFile file : files) {
      file.close();
    }
  }

  /** Returns how many entries the key had. A name that is left without buckets is not written. */
  private int mergeNextKey() throws IOException {
    keyLength = heap[0].cursor().keyLength();
    System.arraycopy(heap[0].cursor().keyBytes(), 0, key, 0, keyLength);
    int entries = 0;
    int count = 0;
    boolean isAdded = false;
    boolean isDeleted = false;
    do {
      Input input = heap[0];
      isAdded |= input.role() == Role.ADDS;
      isDeleted |= input.role() == Role.DELETES;
      count = takeBuckets(input, count);
      if (!input.cursor().next()) {
        heap[0] = heap[--heapSize];
      }
      siftDown();
      entries++;
    } while (heapSize > 0 && heap[0].cursor().compareKeyTo(key, 0, keyLength) == 0);
    if (count > 0 || (SearchKeys.isSecondKey(key) && (isAdded || !isDeleted))) {
      writer.addKey(key, 0, keyLength);
      writer.addBuckets(buckets, 0, count);
    }
    return entries;
  }

  private int takeBuckets(Input input, int taken) {
    int count = taken;
    if (buckets.length < count + IndexRunFile.MAX_VALUE_BYTES) {
      buckets = Arrays.copyOf(buckets, 2 * (count + IndexRunFile.MAX_VALUE_BYTES));
    }
    for (int bucket; (bucket = input.cursor().nextBucket()) != IndexRunCursor.NO_BUCKET; ) {
      if (!input.leftOut().get(bucket)) {
        buckets[count++] = input.firstBucket() + bucket;
      }
    }
    return count;
  }

  private void siftDown() {
    Input moving = heap[0];
    int at = 0;
    for (int child = 1; child < heapSize; child = 2 * at + 1) {
      if (child + 1 < heapSize && heap[child + 1].precedes(heap[child])) {
        child++;
      }
      if (!heap[child].precedes(moving)) {
        break;
      }
      heap[at] = heap[child];
      at = child;
    }
    heap[at] = moving;
  }
}
