package io.ringstream.shard.index;

import io.ringstream.model.search.SearchKeys;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Merges files of the index into one, a few thousand entries at a time. */
final class IndexFileMerger implements AutoCloseable {
  private static final int STEP_ENTRIES = 32_768;

  private final IndexRunWriter writer;
  private final List<IndexRunFile> files = new ArrayList<>();

  private final List<Input> inputs = new ArrayList<>();
  private @Nullable CursorTournament tournament;
  private final byte[] key = new byte[IndexRunFile.MAX_KEY_BYTES];
  private int[] buckets = new int[1024];

  /** What an input's keys mean for the result. */
  enum Role {
    /** They are all kept. */
    ADDS,
    /** Its second keys are kept unless a deleting input has them. */
    OLD,
    DELETES
  }

  private record Input(IndexFileCursor cursor, Role role, int firstBucket, BitSet leftOut) {}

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
    cursor.seek(new byte[0], 0, 0);
    inputs.add(new Input(cursor, role, firstBucket, leftOut));
  }

  long writtenBytes() {
    return writer.writtenBytes();
  }

  /** Does some more of the work. True once the file is finished. */
  boolean step() throws IOException {
    if (tournament == null) {
      tournament = new CursorTournament(inputs.stream().map(Input::cursor).toList());
    }
    for (int entries = 0; entries < STEP_ENTRIES && !tournament.hasEnded(); ) {
      entries += mergeNextKey(tournament);
    }
    if (tournament.hasEnded()) {
      writer.finish();
    }
    return tournament.hasEnded();
  }

  @Override
  public void close() throws IOException {
    writer.close();
    for (IndexRunFile file : files) {
      file.close();
    }
  }

  /** Returns how many entries the key had. A name that is left without buckets is not written. */
  private int mergeNextKey(CursorTournament lowest) throws IOException {
    IndexFileCursor first = inputs.get(lowest.input()).cursor();
    int keyLength = first.keyLength();
    System.arraycopy(first.keyBytes(), 0, key, 0, keyLength);
    int entries = 0;
    int count = 0;
    boolean isAdded = false;
    boolean isDeleted = false;
    do {
      Input input = inputs.get(lowest.input());
      isAdded |= input.role() == Role.ADDS;
      isDeleted |= input.role() == Role.DELETES;
      count = takeBuckets(input, count);
      entries++;
    } while (lowest.next());
    if (count > 0 || (SearchKeys.isSecondKey(key) && (isAdded || !isDeleted))) {
      writer.add(key, 0, keyLength, buckets, 0, count);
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
}
