package io.ringstream.shard.index;

import io.ringstream.shard.store.PositionRange;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Merges adjacent runs into one, a few thousand entries at a time. */
final class IndexRunMerger implements AutoCloseable {
  private static final int STEP_ENTRIES = 32_768;

  private final LinkIndex index;
  private final List<IndexRun> inputs;
  private final IndexRunWriter writer;
  private final List<IndexRunFile> files = new ArrayList<>();

  /** A binary heap, by key and then by position, of the inputs that have entries left. */
  private final Input[] heap;

  private int heapSize;
  private final byte[] lastKey = new byte[IndexRunFile.MAX_KEY_BYTES];
  private int lastKeyLength;

  /** {@code firstBucket} is the number, in the merged run, of this run's bucket 0. */
  private record Input(IndexRun run, IndexRunCursor cursor, int firstBucket) {
    boolean precedes(Input other) {
      int order = cursor.compareKeyTo(other.cursor);
      return order != 0 ? order < 0 : run.span().from() < other.run.span().from();
    }
  }

  IndexRunMerger(LinkIndex index, List<IndexRun> inputs) throws IOException {
    this.index = index;
    this.inputs = inputs;
    heap = new Input[inputs.size()];
    writer =
        index.create(
            new IndexRun(
                index.nextSerial(),
                new PositionRange(inputs.getFirst().span().from(), inputs.getLast().span().to()),
                inputs.stream().mapToInt(index::purgedThrough).min().orElseThrow(),
                inputs.stream().mapToLong(IndexRun::earliestMillis).min().orElseThrow(),
                inputs.stream().mapToLong(IndexRun::latestMillis).max().orElseThrow()));
  }

  long writtenBytes() {
    return writer.writtenBytes();
  }

  /** Whether a purge has made this merge obsolete. */
  boolean isObsolete() {
    return index.isObsolete(writer.run());
  }

  /** Does some more of the work. True once the merged run has replaced its inputs. */
  boolean step() throws IOException {
    if (files.isEmpty()) {
      openInputs();
    }
    for (int i = 0; i < STEP_ENTRIES && heapSize > 0; i++) {
      Input first = heap[0];
      copyEntry(first);
      boolean more;
      try {
        more = first.cursor().next();
      } catch (IOException failure) {
        index.discard(first.run(), failure);
        throw failure;
      }
      if (!more) {
        heap[0] = heap[--heapSize];
      }
      siftDown();
    }
    if (heapSize == 0) {
      index.publish(writer);
    }
    return heapSize == 0;
  }

  /** Leaves no temporary file behind, whether or not the merge was finished. */
  @Override
  public void close() throws IOException {
    for (IndexRunFile file : files) {
      file.close();
    }
    index.abandon(writer);
  }

  private void openInputs() throws IOException {
    for (IndexRun run : inputs) {
      try {
        files.add(index.open(run));
        var cursor = new IndexRunCursor(files.getLast());
        if (cursor.seek(new byte[0])) {
          heap[heapSize++] = new Input(run, cursor, writer.run().bucketOf(run.span().from()));
        }
      } catch (IOException failure) {
        index.discard(run, failure);
        throw failure;
      }
    }
    Arrays.sort(heap, 0, heapSize, (one, other) -> one.precedes(other) ? -1 : 1);
  }

  private void copyEntry(Input input) throws IOException {
    IndexRunCursor cursor = input.cursor();
    if (cursor.compareKeyTo(lastKey, 0, lastKeyLength) != 0) {
      lastKeyLength = cursor.keyLength();
      System.arraycopy(cursor.keyBytes(), 0, lastKey, 0, lastKeyLength);
      writer.addKey(lastKey, 0, lastKeyLength);
    }
    for (int bucket; (bucket = cursor.nextBucket()) != IndexRunCursor.NO_BUCKET; ) {
      writer.addBucket(input.firstBucket() + bucket);
    }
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
