package io.ringstream.forest;

import io.ringstream.forest.GroupMemberRange.Run;
import io.ringstream.model.Label;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Collections;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SequencedCollection;
import java.util.TreeMap;

/**
 * The result of looking up a list of labels: for each, at most one directory entry. An entry says
 * what one stage did with a label. Either the label stayed the root of a set, or the stage joined
 * it to a set with another root. A label that has been joined appears in no later stage.
 *
 * <pre>
 * entry = stage i32 | root (1 bit), has an id (1) and block (30)
 *         | for a root whose label is its id: size i64, first block i64
 *         | for another root:                 first block (27 bits) and size (37), id (16 bytes)
 *         | otherwise:                        the root's label (16 bytes)
 * wire  = for each label that has an entry: its place in the list i32 | entry
 * </pre>
 */
public final class LabelLookupResults {
  public static final int NONE = -1;
  static final int ENTRY_BYTES = 24;
  static final int MAX_ENTRY_BYTES = 32;

  private static final int ROOT = Integer.MIN_VALUE;
  private static final int HAS_ID = 1 << 30;
  private static final int WORDS = 3;

  private final int[] stages;
  private final int[] blocks;
  private final long[] values;

  /** By label and stage. A lookup of all entries fills only this, so no label counts as found. */
  private final Map<Integer, NavigableMap<Integer, Run>> runs = new TreeMap<>();

  /** Starts with no entry for any label. */
  public LabelLookupResults(int labels) {
    this.stages = new int[labels];
    this.blocks = new int[labels];
    this.values = new long[WORDS * labels];
    Arrays.fill(stages, NONE);
  }

  public boolean isFound(int label) {
    return stages[label] != NONE;
  }

  public int stage(int label) {
    return stages[label];
  }

  public int block(int label) {
    return blocks[label] & ~(ROOT | HAS_ID);
  }

  public boolean isRoot(int label) {
    return blocks[label] < 0;
  }

  /** The size of a root's set. */
  public long size(int label) {
    return values[WORDS * label] & ((1L << UnionFind.SIZE_BITS) - 1);
  }

  /** The block at which the list of a root's set begins. */
  public int first(int label) {
    return (int)
        (hasId(label) ? values[WORDS * label] >>> UnionFind.SIZE_BITS : values[WORDS * label + 1]);
  }

  /** Whether a root's set has a smaller fingerprint than its label. */
  public boolean hasId(int label) {
    return (blocks[label] & HAS_ID) != 0;
  }

  /** The smallest fingerprint in the set of a root, whose label is {@code root}. */
  public Label id(int label, Label root) {
    return hasId(label) ? new Label(values[WORDS * label + 1], values[WORDS * label + 2]) : root;
  }

  /** The root of the set that the label was joined to. */
  public Label parent(int label) {
    return new Label(values[WORDS * label], values[WORDS * label + 1]);
  }

  /** The label's set as each stage before that one left it, the newest first. */
  public SequencedCollection<Run> runsBefore(int label, int stage) {
    return runs.getOrDefault(label, Collections.emptyNavigableMap())
        .headMap(stage, false)
        .reversed()
        .sequencedValues();
  }

  public byte[] encode() {
    int bytes = runs.values().stream().mapToInt(Map::size).sum() * (Integer.BYTES + ENTRY_BYTES);
    for (int label = 0; label < stages.length; label++) {
      bytes += isFound(label) ? Integer.BYTES + entryBytes(blocks[label]) : 0;
    }
    var out = ByteBuffer.allocate(bytes);
    for (int label = 0; label < stages.length; label++) {
      if (isFound(label)) {
        out.putInt(label).putInt(stages[label]).putInt(blocks[label]);
        out.putLong(values[WORDS * label]).putLong(values[WORDS * label + 1]);
        if (hasId(label)) {
          out.putLong(values[WORDS * label + 2]);
        }
      }
    }
    runs.forEach(
        (label, byStage) ->
            byStage
                .values()
                .forEach(
                    run ->
                        out.putInt(label)
                            .putInt(run.stage())
                            .putInt(ROOT)
                            .putLong(run.size())
                            .putLong(run.block())));
    return out.array();
  }

  /** Merges the better answers from a reply about the labels at {@code places}. */
  public void merge(byte[] encoded, int[] places, StageLookupRange range) {
    var in = ByteBuffer.wrap(encoded);
    for (int at = 0; at < encoded.length; at += Integer.BYTES + entryBytes(in.getInt(at + 8))) {
      offer(places[in.getInt(at)], in, at + Integer.BYTES, range);
    }
  }

  /** Takes the entry at that offset if it is a better answer than the present one. */
  void offer(int label, ByteBuffer in, int at, StageLookupRange range) {
    if (range.prefers(in.getInt(at), stages[label])) {
      stages[label] = in.getInt(at);
      blocks[label] = in.getInt(at + 4);
      values[WORDS * label] = in.getLong(at + 8);
      values[WORDS * label + 1] = in.getLong(at + 16);
      values[WORDS * label + 2] = hasId(label) ? in.getLong(at + 24) : 0;
      if (range.wanted() == StageLookupRange.Wanted.ALL) {
        moveToRuns(label);
      }
    }
  }

  /** Records that the label is that of a base's group. A base has no blocks. */
  void putRoot(int label, int stage, long size) {
    stages[label] = stage;
    blocks[label] = ROOT;
    values[WORDS * label] = size;
  }

  /** Records that the label is a member of the base's group with another label. */
  void putParent(int label, int stage, long high, long low) {
    stages[label] = stage;
    values[WORDS * label] = high;
    values[WORDS * label + 1] = low;
  }

  private void moveToRuns(int label) {
    if (isRoot(label)) {
      runs.computeIfAbsent(label, _ -> new TreeMap<>())
          .put(stage(label), new Run(stage(label), first(label), size(label)));
    }
    stages[label] = NONE;
    blocks[label] = 0;
  }

  private static int entryBytes(int blockField) {
    return (blockField & HAS_ID) == 0 ? ENTRY_BYTES : MAX_ENTRY_BYTES;
  }

  /** Writes the entry of a block of a stage that is in memory. */
  static void write(ByteBuffer out, int stage, UnionFind blocks, SetIds ids, int block) {
    int root = blocks.root(block);
    out.putInt(stage);
    if (root == block && ids.differsFromLabel(root)) {
      out.putInt(block | ROOT | HAS_ID);
      out.putLong((long) blocks.first(root) << UnionFind.SIZE_BITS | blocks.size(root));
      out.putLong(ids.high(root)).putLong(ids.low(root));
    } else if (root == block) {
      out.putInt(block | ROOT).putLong(blocks.size(root)).putLong(blocks.first(root));
    } else {
      out.putInt(block).putLong(blocks.high(root)).putLong(blocks.low(root));
    }
  }
}
