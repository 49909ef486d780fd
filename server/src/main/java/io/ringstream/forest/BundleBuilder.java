package io.ringstream.forest;

import io.ringstream.model.Chunk;
import io.ringstream.model.Label;
import io.ringstream.model.LinkAddress;
import io.ringstream.model.NameHasher;
import io.ringstream.model.StringDictionary;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Objects;

/**
 * Makes a bundle of stored links. It keeps only a spanning forest of them, which joins exactly what
 * they all would; repeats and cycles within the bundle never enter the ring. An instance is
 * expensive to create and should be reused. It is not thread-safe.
 */
public final class BundleBuilder {
  private static final int WANTED = -1;

  private final Bundle bundle;

  /** The fingerprints of the current chunk's names. */
  private long[] ofNames = {};

  private final int[] slots;
  private final char[] parents;
  private NameHasher fingerprints = new NameHasher(new Label(0, 0));
  private int mask;

  /** Keeps the compiler from removing the reads that prefetch. */
  @SuppressWarnings("UnusedVariable")
  private int prefetched;

  /** Creates a builder for bundles of at most {@code maxLinks} links. */
  public BundleBuilder(int maxLinks) {
    int maxLabels = Objects.checkIndex(2 * maxLinks, Bundle.MAX_LABELS + 1);
    this.bundle = new Bundle(maxLabels, maxLinks, 0);
    this.slots = new int[slotsFor(maxLinks)];
    this.parents = new char[maxLabels];
  }

  /**
   * Overwrites the last bundle with one for the given number of links, all near {@code
   * firstAddress}.
   */
  public BundleBuilder begin(Label key, long firstAddress, int links) {
    fingerprints = new NameHasher(key);
    mask = slotsFor(links) - 1;
    Arrays.fill(slots, 0, mask + 1, 0);
    bundle.firstAddress = firstAddress;
    bundle.labelCount = 0;
    bundle.linkCount = 0;
    return this;
  }

  /** Adds the given rows of a chunk, whose links are stored at {@code positions}. */
  public void add(Chunk chunk, BitSet rows, long[] positions) {
    int[] labelOfName = new int[chunk.names().size()];
    fingerprintNamesIn(chunk, rows, labelOfName);
    long firstPosition = LinkAddress.position(bundle.firstAddress);
    for (int row = rows.nextSetBit(0); row >= 0; row = rows.nextSetBit(row + 1)) {
      int labelsBefore = bundle.labelCount;
      int src = label(chunk.src()[row], labelOfName);
      int dst = label(chunk.dst()[row], labelOfName);
      int srcRoot = root(src);
      int dstRoot = root(dst);
      if (srcRoot != dstRoot || bundle.labelCount > labelsBefore) {
        parents[Math.max(srcRoot, dstRoot)] = (char) Math.min(srcRoot, dstRoot);
        bundle.ends[2 * bundle.linkCount] = (char) src;
        bundle.ends[2 * bundle.linkCount + 1] = (char) dst;
        bundle.offsets[bundle.linkCount++] = Math.toIntExact(positions[row] - firstPosition);
      }
    }
  }

  public Bundle bundle() {
    return bundle;
  }

  private static int slotsFor(int links) {
    return Integer.highestOneBit(links | 1) * 8;
  }

  /** In loops of their own, the hashes overlap in the processor, and so do the slots' misses. */
  private void fingerprintNamesIn(Chunk chunk, BitSet rows, int[] labelOfName) {
    if (rows.cardinality() == chunk.size()) {
      Arrays.fill(labelOfName, WANTED);
    } else {
      for (int row = rows.nextSetBit(0); row >= 0; row = rows.nextSetBit(row + 1)) {
        labelOfName[chunk.src()[row]] = WANTED;
        labelOfName[chunk.dst()[row]] = WANTED;
      }
    }
    StringDictionary names = chunk.names();
    if (ofNames.length < 2 * names.size()) {
      ofNames = new long[3 * names.size()];
    }
    for (int name = 0; name < labelOfName.length; name++) {
      if (labelOfName[name] == WANTED) {
        fingerprints.write(names.bytes(), names.start(name), names.end(name), ofNames, 2 * name);
      }
    }
    int sum = 0;
    for (int name = 0; name < labelOfName.length; name++) {
      sum += slots[(int) ofNames[2 * name + 1] & mask];
    }
    prefetched = sum;
  }

  private int label(int name, int[] labelOfName) {
    if (labelOfName[name] == WANTED) {
      labelOfName[name] = intern(ofNames[2 * name], ofNames[2 * name + 1]);
    }
    return labelOfName[name];
  }

  private int intern(long high, long low) {
    int fresh = bundle.labelCount;
    long[] labels = bundle.labels;
    int slot = (int) low & mask;
    for (; slots[slot] != 0; slot = (slot + 1) & mask) {
      int known = slots[slot] - 1;
      if (labels[2 * known] == high && labels[2 * known + 1] == low) {
        return known;
      }
    }
    labels[2 * fresh] = high;
    labels[2 * fresh + 1] = low;
    parents[fresh] = (char) fresh;
    slots[slot] = ++bundle.labelCount;
    return fresh;
  }

  private int root(int label) {
    int at = label;
    while (parents[at] != at) {
      parents[at] = parents[parents[at]];
      at = parents[at];
    }
    return at;
  }
}
