package io.ringstream.forest.pairs;

import io.ringstream.forest.file.PagedFile;
import io.ringstream.forest.file.PagedFileWriter;
import java.nio.ByteBuffer;

/**
 * One partition of the table of pairs. An <i>entry</i> stands for all links between its row's name
 * and another, which is an anchor. Entries are sorted by those two fingerprints, each unsigned and
 * with its low half first. The <i>witness</i> is one of the links from the pair's newest hour.
 *
 * <pre>
 * entry = starts a row (1 bit) | witness (63 bits) | hour i32 | other name (16 bytes) | row's name (16 bytes)?
 * </pre>
 *
 * Only the first entry of a row has the row's name.
 */
public final class PairFile {
  private static final long STARTS_ROW = Long.MIN_VALUE;
  private static final int MAX_ENTRY_BYTES = 5 * Long.BYTES + Integer.BYTES;

  private PairFile() {}

  /** One entry. Hot loops reuse an instance. */
  public static final class Entry {
    public long low;
    public long high;
    public long otherLow;
    public long otherHigh;
    public long witness;
    public int hour;

    /** Compares the pairs, in the order of the file. */
    public int comparePair(Entry that) {
      if (low != that.low) {
        return Long.compareUnsigned(low, that.low);
      }
      if (high != that.high) {
        return Long.compareUnsigned(high, that.high);
      }
      return otherLow != that.otherLow
          ? Long.compareUnsigned(otherLow, that.otherLow)
          : Long.compareUnsigned(otherHigh, that.otherHigh);
    }
  }

  /** Goes through the entries in order. */
  public static final class Reader {
    /** The one that {@link #advance} has moved to. */
    public final Entry entry = new Entry();

    private final SequentialInput input;

    public Reader(PagedFile file) {
      input = new SequentialInput(file);
    }

    /** Returns false if there is no further entry. */
    public boolean advance() {
      ByteBuffer bytes = input.next(MAX_ENTRY_BYTES);
      if (!bytes.hasRemaining()) {
        return false;
      }
      long first = bytes.getLong();
      entry.witness = first & ~STARTS_ROW;
      entry.hour = bytes.getInt();
      entry.otherLow = bytes.getLong();
      entry.otherHigh = bytes.getLong();
      if ((first & STARTS_ROW) != 0) {
        entry.low = bytes.getLong();
        entry.high = bytes.getLong();
      }
      return true;
    }
  }

  /** Takes the entries in order. */
  public static final class Writer {
    private final SequentialOutput output;
    private boolean hasRow;
    private long low;
    private long high;

    public Writer(PagedFileWriter file) {
      output = new SequentialOutput(file);
    }

    public void add(Entry entry) {
      boolean startsRow = entry.low != low || entry.high != high || !hasRow;
      ByteBuffer bytes = output.next(MAX_ENTRY_BYTES);
      bytes.putLong(startsRow ? entry.witness | STARTS_ROW : entry.witness).putInt(entry.hour);
      bytes.putLong(entry.otherLow).putLong(entry.otherHigh);
      if (startsRow) {
        hasRow = true;
        low = entry.low;
        high = entry.high;
        bytes.putLong(low).putLong(high);
      }
    }

    public void commit() {
      output.commit();
    }
  }
}
