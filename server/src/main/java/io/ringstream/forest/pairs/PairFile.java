package io.ringstream.forest.pairs;

import static io.ringstream.forest.pairs.PairBlock.MAX_ENTRIES;

import io.ringstream.forest.file.PagedFile;
import io.ringstream.forest.file.PagedFileWriter;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * One partition of the table of pairs. An <i>entry</i> stands for all links between its row's name
 * and another, which is an anchor. Entries are sorted by those two fingerprints, each unsigned and
 * with its low half first. The <i>witness</i> is one of the links from the pair's newest hour.
 *
 * <pre>
 * header  = the end of the payload | the end of the blocks
 * payload = blocks | the fingerprint of each of the {@link AnchorNumbers}, or zeros if no entry has it
 * block   = entries i32 | rows i32 | entries whose anchor has no number i32
 *           | the rows' low halves | their high halves | those anchors' low halves | high halves
 *           | 2 * (anchor's number + 1), + 1 if the entry starts a row | witnesses | hours
 *           | a spare word
 * </pre>
 *
 * Each list in a block is a {@link PackedColumn}. A block's first entry always starts a row.
 */
public final class PairFile {
  private static final int ANCHOR_BYTES = 2 * Long.BYTES;
  private static final int MAX_BLOCK_BYTES =
      3 * Integer.BYTES + 7 * PackedColumn.maxBytes(MAX_ENTRIES) + Long.BYTES;

  private PairFile() {}

  /** Goes through the blocks in order. */
  static final class Reader {
    /** Every anchor's number is less than this. */
    final int numbers;

    private final PagedFile file;
    private final long blocksEnd;
    private final SequentialInput input;
    private final long[] column = new long[MAX_ENTRIES];
    private final ByteBuffer anchors =
        ByteBuffer.allocate(MAX_ENTRIES * ANCHOR_BYTES).order(ByteOrder.LITTLE_ENDIAN);

    Reader(PagedFile file) {
      this.file = file;
      blocksEnd = file.field(1);
      numbers = (int) ((file.field(0) - blocksEnd) / ANCHOR_BYTES);
      input = new SequentialInput(file, blocksEnd);
    }

    /** Puts the fingerprints of at most a block's worth of numbers there, from {@code at} on. */
    void readAnchors(int first, int count, long[] lows, long[] highs, int at) {
      file.read(blocksEnd + (long) first * ANCHOR_BYTES, anchors.array(), count * ANCHOR_BYTES);
      anchors.clear();
      for (int i = at; i < at + count; i++) {
        lows[i] = anchors.getLong();
        highs[i] = anchors.getLong();
      }
    }

    /** Leaves the block empty if there is no further one. */
    void read(PairBlock block) {
      ByteBuffer in = input.next(MAX_BLOCK_BYTES);
      if (!in.hasRemaining()) {
        block.size = 0;
        return;
      }
      block.size = in.getInt();
      int rows = in.getInt();
      int unnumbered = in.getInt();
      PackedColumn.get(in, block.low, rows);
      PackedColumn.get(in, block.high, rows);
      PackedColumn.get(in, block.otherLow, unnumbered);
      PackedColumn.get(in, block.otherHigh, unnumbered);
      PackedColumn.get(in, column, block.size);
      PackedColumn.get(in, block.witness, block.size);
      PackedColumn.get(in, block.hour, block.size);
      in.getLong();
      // Backwards, so that no name is overwritten before its entries have it.
      for (int i = block.size - 1, row = rows - 1; i >= 0; row -= (int) column[i--] & 1) {
        block.low[i] = block.low[row];
        block.high[i] = block.high[row];
        block.anchor[i] = (int) (column[i] >>> 1) - 1;
        if (block.anchor[i] == AnchorNumbers.NONE) {
          block.otherLow[i] = block.otherLow[--unnumbered];
          block.otherHigh[i] = block.otherHigh[unnumbered];
        }
      }
    }
  }

  /** Takes the blocks in order, and then writes their anchors. */
  public static final class Writer {
    private final SequentialOutput output;
    private final AnchorNumbers numbers;
    private final NumberSet used;
    private final long[] lows = new long[MAX_ENTRIES];
    private final long[] highs = new long[MAX_ENTRIES];
    private final long[] otherLows = new long[MAX_ENTRIES];
    private final long[] otherHighs = new long[MAX_ENTRIES];
    private final long[] anchors = new long[MAX_ENTRIES];
    private int writtenNumbers;

    /** The set must be empty. */
    public Writer(PagedFileWriter file, AnchorNumbers numbers, NumberSet used) {
      output = new SequentialOutput(file, 2 * MAX_BLOCK_BYTES);
      this.numbers = numbers;
      this.used = used;
    }

    /** The block must have an entry. */
    public void add(PairBlock block) {
      int rows = 0;
      int unnumbered = 0;
      for (int i = 0; i < block.size; i++) {
        lows[rows] = block.low[i];
        highs[rows] = block.high[i];
        int startsRow =
            i == 0 ? 1 : isNonzero((lows[rows] ^ lows[rows - 1]) | (highs[rows] ^ highs[rows - 1]));
        anchors[i] = 2 * (block.anchor[i] + 1L) + startsRow;
        rows += startsRow;
        if (block.anchor[i] == AnchorNumbers.NONE) {
          otherLows[unnumbered] = block.otherLow[i];
          otherHighs[unnumbered++] = block.otherHigh[i];
        } else {
          used.add(block.anchor[i]);
        }
      }
      ByteBuffer out = output.next(MAX_BLOCK_BYTES);
      out.putInt(block.size).putInt(rows).putInt(unnumbered);
      PackedColumn.put(out, lows, rows);
      PackedColumn.put(out, highs, rows);
      PackedColumn.put(out, otherLows, unnumbered);
      PackedColumn.put(out, otherHighs, unnumbered);
      PackedColumn.put(out, anchors, block.size);
      PackedColumn.put(out, block.witness, block.size);
      PackedColumn.put(out, block.hour, block.size);
      out.putLong(0);
    }

    /** After the last block, writes a slice of the anchors. Returns false if none was left. */
    public boolean addSomeAnchors() {
      int count = Math.min(MAX_ENTRIES, numbers.end() - writtenNumbers);
      ByteBuffer out = output.next(count * ANCHOR_BYTES);
      for (int i = 0; i < count; i++, writtenNumbers++) {
        boolean isUsed = used.contains(writtenNumbers);
        out.putLong(isUsed ? numbers.low(writtenNumbers) : 0);
        out.putLong(isUsed ? numbers.high(writtenNumbers) : 0);
      }
      return count > 0;
    }

    /** All anchors must have been written. */
    public void commit() {
      output.commit(output.offset() - (long) writtenNumbers * ANCHOR_BYTES);
    }

    /** Without a branch, which could not be predicted. */
    private static int isNonzero(long value) {
      return (int) ((value | -value) >>> (Long.SIZE - 1));
    }
  }
}
