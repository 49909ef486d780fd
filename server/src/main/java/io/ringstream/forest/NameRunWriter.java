package io.ringstream.forest;

import static com.google.common.base.Preconditions.checkArgument;

import io.ringstream.forest.NameRecordCodec.SetRows;
import io.ringstream.forest.file.PagedFile;
import io.ringstream.forest.file.PagedFileWriter;
import io.ringstream.model.Label;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** Writes a {@link NameRun} from records that arrive in the order of their keys. */
public final class NameRunWriter {
  /**
   * It bounds the memory of the writer and of a merge. Names come in random order, so the largest
   * sets are the first to get rows.
   */
  private static final int MAX_ROWS = 1 << 15;

  private final PagedFileWriter file;
  private final int partitions;
  private final BucketedRunWriter run;
  private final NameRecordCodec codec = new NameRecordCodec();
  private final ByteBuffer records =
      ByteBuffer.allocate(PagedFile.PAYLOAD_BYTES + NameRecordCodec.MAX_BYTES + Long.BYTES);
  private final int maxRows;

  /** A hash table of the rows. Each slot has a row's number plus one. */
  private final int[] slots;

  private long[] rowWords = new long[SetRows.WORDS];
  private int rows;

  // This field only keeps the compiler from removing the reads that prefetch.
  @SuppressWarnings("UnusedVariable")
  private long prefetched;

  /** More names than expected make lookups slower, but not wrong. */
  public NameRunWriter(
      PagedFileWriter file, DirectoryPartitioner partitioning, long expectedNames) {
    this.file = file;
    this.partitions = partitioning.partitions();
    this.run = new BucketedRunWriter(file, partitioning, expectedNames, 1);
    this.maxRows = Math.clamp(expectedNames, 1, MAX_ROWS);
    this.slots = new int[4 * Integer.highestOneBit(maxRows)];
  }

  public void add(NameRecord name) {
    Label set = name.set().label();
    add(
        name.fingerprint().high(),
        name.fingerprint().low(),
        name.era(),
        name.address(),
        name.depth(),
        set.high(),
        set.low(),
        name.set().size());
  }

  /**
   * Adds the fields of a {@link NameRecord}. Sorting by the unsigned low half gives the right
   * order.
   */
  public void add(
      long high,
      long low,
      int era,
      long address,
      int depth,
      long setHigh,
      long setLow,
      long setSize) {
    checkArgument(depth >= 0 && depth <= NameRecord.MAX_DEPTH, "a name has depth %s", depth);
    int start = records.position();
    codec.writeName(records, run.opensBucket(low), high, low, era, address, depth);
    codec.writeSet(records, rowOf(setHigh, setLow, setSize), setHigh, setLow, setSize);
    endRecord(high, low, start);
  }

  /**
   * Starts to fetch the rows of the sets whose labels have those low halves. Between two steps of a
   * writer, other work pushes the table out of the processor's cache.
   */
  public void prefetchRows(long[] setLows) {
    int[] firstWords = new int[setLows.length];
    for (int i = 0; i < setLows.length; i++) {
      firstWords[i] = Math.max(0, slots[slotOf(setLows[i])] - 1) * SetRows.WORDS;
    }
    long sum = 0;
    for (int at : firstWords) {
      sum += rowWords[at] + rowWords[at + SetRows.WORDS - 1];
    }
    prefetched = sum;
  }

  /** Adds a record of another run, whose set has that row here. */
  void addCopy(NameRecordCodec other, int row) {
    int start = records.position();
    codec.writeCopy(records, run.opensBucket(other.low()), other, row);
    endRecord(other.high(), other.low(), start);
  }

  public void commit() {
    flush();
    long recordsEnd = run.endOffset();
    PagedFileWriter.Section table = file.section(PagedFileWriter.align(recordsEnd));
    for (int word = 0; word < rows * SetRows.WORDS; word++) {
      table.putLong(rowWords[word]);
    }
    table.finish();
    run.commit(recordsEnd, rows);
  }

  /** A row pays only for a set that is likely to have several names in this partition. */
  int rowOf(long high, long low, long size) {
    if (size > 0 && size <= partitions) {
      return NameRecordCodec.NO_ROW;
    }
    int slot = slotOf(low);
    for (; slots[slot] != 0; slot = (slot + 1) & (slots.length - 1)) {
      int at = (slots[slot] - 1) * SetRows.WORDS;
      if (rowWords[at] == high && rowWords[at + 1] == low && rowWords[at + 2] == size) {
        return slots[slot] - 1;
      }
    }
    if (rows == maxRows) {
      return NameRecordCodec.NO_ROW;
    }
    int at = rows * SetRows.WORDS;
    if (at == rowWords.length) {
      rowWords = Arrays.copyOf(rowWords, 2 * at);
    }
    rowWords[at] = high;
    rowWords[at + 1] = low;
    rowWords[at + 2] = size;
    slots[slot] = ++rows;
    return rows - 1;
  }

  private int slotOf(long setLow) {
    return (int) setLow & (slots.length - 1);
  }

  private void endRecord(long high, long low, int start) {
    run.announce(high, low, records.position() - start);
    if (records.position() >= PagedFile.PAYLOAD_BYTES) {
      flush();
    }
  }

  private void flush() {
    run.putAnnounced(records.array(), 0, records.position());
    records.clear();
  }
}
