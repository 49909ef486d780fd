package io.ringstream.forest;

import io.ringstream.model.Label;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * The result of looking up a list of labels: for each, at most one directory entry. An entry says
 * what one stage did with a label. Either the label stayed the root of a set, or the stage joined
 * it to a set with another root. A label that has been joined appears in no later stage.
 *
 * <pre>
 * entry = stage i32 | root (1 bit) and block (31) | for a root: size i64, first block i64
 *                                                 | otherwise:  the root's label (16 bytes)
 * wire  = for each label that has an entry: its place in the list i32 | entry
 * </pre>
 */
public final class LabelLookupResults {
  public static final int NONE = -1;
  static final int ENTRY_BYTES = 24;

  private static final int ROOT = Integer.MIN_VALUE;

  private final int[] stages;
  private final int[] blocks;
  private final long[] values;

  /** Starts with no entry for any label. */
  public LabelLookupResults(int labels) {
    this.stages = new int[labels];
    this.blocks = new int[labels];
    this.values = new long[2 * labels];
    Arrays.fill(stages, NONE);
  }

  public boolean isFound(int label) {
    return stages[label] != NONE;
  }

  public int stage(int label) {
    return stages[label];
  }

  public int block(int label) {
    return blocks[label] & ~ROOT;
  }

  public boolean isRoot(int label) {
    return blocks[label] < 0;
  }

  /** The size of a root's set. */
  public long size(int label) {
    return values[2 * label];
  }

  /** The block at which the list of a root's set begins. */
  public int first(int label) {
    return (int) values[2 * label + 1];
  }

  /** The root of the set that the label was joined to. */
  public Label parent(int label) {
    return new Label(values[2 * label], values[2 * label + 1]);
  }

  public byte[] encode() {
    int found = 0;
    for (int stage : stages) {
      found += stage == NONE ? 0 : 1;
    }
    var out = ByteBuffer.allocate(found * (Integer.BYTES + ENTRY_BYTES));
    for (int label = 0; label < stages.length; label++) {
      if (isFound(label)) {
        out.putInt(label).putInt(stages[label]).putInt(blocks[label]);
        out.putLong(values[2 * label]).putLong(values[2 * label + 1]);
      }
    }
    return out.array();
  }

  /** Merges the better answers from a reply about the labels at {@code places}. */
  public void merge(byte[] encoded, int[] places, StageLookupRange range) {
    var in = ByteBuffer.wrap(encoded);
    for (int at = 0; at < encoded.length; at += Integer.BYTES + ENTRY_BYTES) {
      offer(places[in.getInt(at)], in, at + Integer.BYTES, range);
    }
  }

  /** Takes the entry at that offset if it is a better answer than the present one. */
  void offer(int label, ByteBuffer in, int at, StageLookupRange range) {
    if (range.prefers(in.getInt(at), stages[label])) {
      stages[label] = in.getInt(at);
      blocks[label] = in.getInt(at + 4);
      values[2 * label] = in.getLong(at + 8);
      values[2 * label + 1] = in.getLong(at + 16);
    }
  }

  /** Records that the label is that of a base's group. A base has no blocks. */
  void putRoot(int label, int stage, long size) {
    stages[label] = stage;
    blocks[label] = ROOT;
    values[2 * label] = size;
  }

  /** Records that the label is a member of the base's group with another label. */
  void putParent(int label, int stage, long high, long low) {
    stages[label] = stage;
    values[2 * label] = high;
    values[2 * label + 1] = low;
  }

  /** Writes the entry of a block of a stage that is in memory. */
  static void write(ByteBuffer out, int stage, UnionFind blocks, int block) {
    int root = blocks.root(block);
    out.putInt(stage);
    if (root == block) {
      out.putInt(block | ROOT).putLong(blocks.size(root)).putLong(blocks.first(root));
    } else {
      out.putInt(block).putLong(blocks.high(root)).putLong(blocks.low(root));
    }
  }
}
