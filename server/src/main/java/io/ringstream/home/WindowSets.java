package io.ringstream.home;

import io.ringstream.forest.LabelLookupResults;
import io.ringstream.forest.LabelSet;
import io.ringstream.forest.StageLookupRange;
import io.ringstream.forest.WindowBundleBuilder;
import io.ringstream.metadata.ForestGeneration;
import io.ringstream.model.Label;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntPredicate;

/**
 * Numbers the sets that one window meets, and follows them through the retired stages to their
 * roots.
 */
final class WindowSets {
  private final FingerprintCache cache;
  private final int retired;
  private final LabelSet labels = new LabelSet(16);
  private final BitSet roots = new BitSet();
  private int[] parents = new int[16];

  /** The size with which a set began as a piece, if a name's record has told it. */
  private long[] pieceSizes = new long[16];

  /** For a root that has a record: its size, and the two halves of its id. */
  private long[] records = new long[3 * 16];

  private int[] asked = {};

  WindowSets(FingerprintCache cache, int retired) {
    this.cache = cache;
    this.retired = retired;
  }

  /** Where sets are looked up. A name's own record has all that the base knows of its set. */
  static StageLookupRange stages(ForestGeneration generation, int retired) {
    return StageLookupRange.newestIn(generation.directory().layout().firstLiveStage(), retired);
  }

  int count() {
    return labels.size();
  }

  /** Returns the number of that set, or of the latest that it is known to have been joined to. */
  int add(long high, long low, long pieceSize) {
    int known = labels.size();
    int set = intern(high, low);
    pieceSizes[set] = Math.max(pieceSizes[set], pieceSize);
    if (set == known) {
      readCache(set);
    }
    return latest(set);
  }

  /** Adds a piece of this window, which no retired stage can know. */
  int addPiece(long high, long low, long size) {
    int set = intern(high, low);
    pieceSizes[set] = size;
    roots.set(set);
    return set;
  }

  int latest(int set) {
    return top(parents, set);
  }

  /** Follows parents to a set that is its own. */
  static int top(int[] parents, int set) {
    int at = set;
    while (parents[at] != at) {
      parents[at] = parents[parents[at]];
      at = parents[at];
    }
    return at;
  }

  void put(ByteBuffer out, int set) {
    ClaimCodec.putSet(out, labels.high(set), labels.low(set), pieceSizes[set]);
  }

  /**
   * The labels to look up next for those sets, two longs each. There are none once all have reached
   * their roots.
   */
  long[] nextLookup(BitSet needed) {
    var open = new BitSet();
    for (int set = needed.nextSetBit(0); set >= 0; set = needed.nextSetBit(set + 1)) {
      open.set(latest(set));
    }
    open.andNot(roots);
    asked = open.stream().toArray();
    long[] lookup = new long[2 * asked.length];
    for (int i = 0; i < asked.length; i++) {
      lookup[2 * i] = labels.high(asked[i]);
      lookup[2 * i + 1] = labels.low(asked[i]);
    }
    return lookup;
  }

  void accept(LabelLookupResults found, IntPredicate isAnswered) {
    for (int i = 0; i < asked.length; i++) {
      if (!isAnswered.test(i)) {
        continue;
      }
      int set = asked[i];
      var label = new Label(labels.high(set), labels.low(set));
      if (found.isFound(i) && !found.isRoot(i)) {
        Label parent = found.parent(i);
        pointAt(set, add(parent.high(), parent.low(), 0));
        continue;
      }
      long size = found.isFound(i) ? found.size(i) : 0;
      Label id = found.id(i, label);
      setRoot(set, size, id.high(), id.low());
      if (FeederCache.fits(retired, size)) {
        cache.put(
            label.high(), label.low(), id.high(), id.low(), FeederCache.pack(retired, size, 0));
      }
    }
  }

  /**
   * Adds a root to the bundle. If it has no record, it is as it began, or else a stage of the ring
   * knows better.
   */
  int addTo(WindowBundleBuilder bundle, int root) {
    long high = labels.high(root);
    long low = labels.low(root);
    return records[3 * root] == 0
        ? bundle.set(high, low, pieceSizes[root], high, low)
        : bundle.set(high, low, records[3 * root], records[3 * root + 1], records[3 * root + 2]);
  }

  private void readCache(int set) {
    int slot = cache.find(labels.high(set), labels.low(set));
    if (slot == FingerprintCache.NONE) {
      return;
    }
    long number = cache.number(slot);
    if (number == FeederCache.POINTER) {
      // Its stage may be beyond this window's retired ones. The bundle then passes that stage,
      // which has the size.
      pointAt(set, add(cache.labelHigh(slot), cache.labelLow(slot), 0));
    } else if (FeederCache.stageOf(number) == retired) {
      setRoot(set, FeederCache.sizeOf(number), cache.labelHigh(slot), cache.labelLow(slot));
    }
  }

  private void pointAt(int set, int later) {
    parents[set] = later;
    cache.put(
        labels.high(set),
        labels.low(set),
        labels.high(later),
        labels.low(later),
        FeederCache.POINTER);
  }

  private void setRoot(int set, long size, long idHigh, long idLow) {
    roots.set(set);
    records[3 * set] = size;
    records[3 * set + 1] = idHigh;
    records[3 * set + 2] = idLow;
  }

  private int intern(long high, long low) {
    int known = labels.size();
    int set = labels.add(high, low);
    if (set == parents.length) {
      parents = Arrays.copyOf(parents, 4 * set);
      pieceSizes = Arrays.copyOf(pieceSizes, 4 * set);
      records = Arrays.copyOf(records, 3 * 4 * set);
    }
    if (set == known) {
      parents[set] = set;
    }
    return set;
  }
}
