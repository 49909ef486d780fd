package io.ringstream.forest.pairs;

import io.ringstream.forest.file.PagedFile;
import io.ringstream.forest.file.PagedFileWriter;
import java.nio.ByteBuffer;

/**
 * The anchors of one partition: every name that is the other end of an entry in any {@link
 * PairFile}. Each is a fingerprint of 16 bytes, in the order of that file.
 */
public final class AnchorFile {
  private static final int ANCHOR_BYTES = 2 * Long.BYTES;

  private AnchorFile() {}

  /** Goes through the anchors in order. */
  public static final class Reader {
    private final SequentialInput input;
    private boolean hasAnchor;
    private long anchorLow;
    private long anchorHigh;

    public Reader(PagedFile file) {
      input = new SequentialInput(file);
      advance();
    }

    /** Whether that name is an anchor. Names must be asked about in order. */
    public boolean seek(long low, long high) {
      while (hasAnchor
          && (anchorLow == low
                  ? Long.compareUnsigned(anchorHigh, high)
                  : Long.compareUnsigned(anchorLow, low))
              < 0) {
        advance();
      }
      return hasAnchor && anchorLow == low && anchorHigh == high;
    }

    /** Of the first anchor that no search has passed, or the greatest if there is none. */
    public long nextLow() {
      return hasAnchor ? anchorLow : -1;
    }

    private void advance() {
      ByteBuffer bytes = input.next(ANCHOR_BYTES);
      hasAnchor = bytes.hasRemaining();
      if (hasAnchor) {
        anchorLow = bytes.getLong();
        anchorHigh = bytes.getLong();
      }
    }
  }

  /** Takes the anchors in order. */
  public static final class Writer {
    private final SequentialOutput output;

    public Writer(PagedFileWriter file) {
      output = new SequentialOutput(file, PagedFile.PAGE_BYTES);
    }

    public void add(long low, long high) {
      output.next(ANCHOR_BYTES).putLong(low).putLong(high);
    }

    public void commit() {
      output.commit();
    }
  }
}
