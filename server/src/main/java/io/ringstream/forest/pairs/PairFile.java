package io.ringstream.forest.pairs;

import static io.ringstream.forest.pairs.PairBlock.MAX_ENTRIES;

import io.ringstream.forest.file.PagedFile;
import io.ringstream.forest.file.PagedFileWriter;
import java.nio.ByteBuffer;

/**
 * One partition of the table of pairs. An <i>entry</i> stands for all links between its row's name
 * and another, which is an anchor. Entries are sorted by those two fingerprints, each unsigned and
 * with its low half first. The <i>witness</i> is one of the links from the pair's newest hour.
 *
 * <p>The file numbers the anchors as it meets them. When the writer's memory is full it starts
 * again from 0, so there is no limit to the anchors.
 *
 * <pre>
 * header = the end of the blocks | a number above those of all anchors
 * block  = entries i32 | rows i32 | first new anchor's number i32 | new anchors i32
 *          | the new anchors' halves | the rows' low halves | their high halves
 *          | 2 * anchor's number, + 1 if the entry starts a row | witnesses | hours | a spare word
 * </pre>
 *
 * Each list is a {@link PackedColumn}. A block's first entry always starts a row.
 */
public final class PairFile {
  private static final int MAX_BLOCK_BYTES =
      4 * Integer.BYTES + 7 * PackedColumn.maxBytes(MAX_ENTRIES) + Long.BYTES;

  private PairFile() {}

  /** Goes through the blocks in order. */
  public static final class Reader {
    /** Every anchor's number is less than this. */
    public final int numbers;

    private final SequentialInput input;
    private final long[] column = new long[MAX_ENTRIES];

    public Reader(PagedFile file) {
      input = new SequentialInput(file);
      numbers = (int) file.field(1);
    }

    /** Leaves the block empty if there is no further one. */
    public void read(PairBlock block) {
      ByteBuffer in = input.next(MAX_BLOCK_BYTES);
      if (!in.hasRemaining()) {
        block.size = 0;
        block.newAnchorCount = 0;
        return;
      }
      block.size = in.getInt();
      int rows = in.getInt();
      block.firstNewAnchor = in.getInt();
      block.newAnchorCount = in.getInt();
      PackedColumn.get(in, block.newAnchors, 2 * block.newAnchorCount);
      PackedColumn.get(in, block.low, rows);
      PackedColumn.get(in, block.high, rows);
      PackedColumn.get(in, column, block.size);
      PackedColumn.get(in, block.witness, block.size);
      PackedColumn.get(in, block.hour, block.size);
      in.getLong();
      // Backwards, so that no row's name is overwritten before its entries have it.
      for (int i = block.size - 1, row = rows - 1; i >= 0; row -= (int) column[i--] & 1) {
        block.low[i] = block.low[row];
        block.high[i] = block.high[row];
        block.anchor[i] = (int) (column[i] >>> 1);
      }
    }
  }

  /** Takes the blocks in order. */
  public static final class Writer {
    private final SequentialOutput output;
    private final long[] lows = new long[MAX_ENTRIES];
    private final long[] highs = new long[MAX_ENTRIES];
    private final long[] anchors = new long[MAX_ENTRIES];
    private int numbers;

    public Writer(PagedFileWriter file) {
      output = new SequentialOutput(file, 2 * MAX_BLOCK_BYTES);
    }

    /** The block must have an entry. */
    public void add(PairBlock block) {
      int rows = 0;
      for (int i = 0; i < block.size; i++) {
        lows[rows] = block.low[i];
        highs[rows] = block.high[i];
        int startsRow =
            i == 0 ? 1 : isNonzero((lows[rows] ^ lows[rows - 1]) | (highs[rows] ^ highs[rows - 1]));
        anchors[i] = 2L * block.anchor[i] + startsRow;
        rows += startsRow;
      }
      numbers = Math.max(numbers, block.firstNewAnchor + block.newAnchorCount);
      ByteBuffer out = output.next(MAX_BLOCK_BYTES);
      out.putInt(block.size).putInt(rows).putInt(block.firstNewAnchor).putInt(block.newAnchorCount);
      PackedColumn.put(out, block.newAnchors, 2 * block.newAnchorCount);
      PackedColumn.put(out, lows, rows);
      PackedColumn.put(out, highs, rows);
      PackedColumn.put(out, anchors, block.size);
      PackedColumn.put(out, block.witness, block.size);
      PackedColumn.put(out, block.hour, block.size);
      out.putLong(0);
    }

    public void commit() {
      output.commit(numbers);
    }

    /** Without a branch, which could not be predicted. */
    private static int isNonzero(long value) {
      return (int) ((value | -value) >>> (Long.SIZE - 1));
    }
  }
}
