package io.ringstream.home;

import io.ringstream.forest.FingerprintCache;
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
  private final LabelSet labels;
  private final BitSet roots = new BitSet();
  private int[] parents;

  /** The size with which a set began as a piece, if a name's record has told it. */
  private long[] pieceSizes;

  /** For a root that has a record: its size, and the two halves of its id. */
  private long[] records;

  private int[] asked = {};

  /** The sets before this one have been looked for in the cache. */
  private int firstUnread;

  WindowSets(FingerprintCache cache, int retired, int names) {
    int expected = names / 16 + 1;
    this.labels = new LabelSet(expected);
    this.parents = new int[expected];
    this.pieceSizes = new long[expected];
    this.records = new long[3 * expected];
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

  /** Returns the number of that set. {@link #readCache} must follow the last of a batch. */
  int add(long high, long low, long pieceSize) {
    int set = intern(high, low);
    pieceSizes[set] = Math.max(pieceSizes[set], pieceSize);
    return set;
  }

  /** Follows the sets that have been added as far as the cache knows them. */
  void readCache() {
    while (firstUnread < count()) {
      int first = firstUnread;
      firstUnread = Math.min(count(), first + FingerprintCache.BATCH);
      int[] slots = cache.findAll(labels.words(), first, firstUnread);
      for (int set = first; set < firstUnread; set++) {
        if (slots[set - first] != FingerprintCache.NONE) {
          read(set, slots[set - first]);
        }
      }
    }
  }

  long high(int set) {
    return labels.high(set);
  }

  long low(int set) {
    return labels.low(set);
  }

  long pieceSize(int set) {
    return pieceSizes[set];
  }

  /** Adds a piece of this window, which no retired stage can know. */
  int addPiece(long high, long low, long size) {
    int set = intern(high, low);
    pieceSizes[set] = size;
    firstUnread = count();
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
        pointAt(set, parent.high(), parent.low());
        cache.put(label.high(), label.low(), parent.high(), parent.low(), FeederCache.POINTER);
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
    readCache();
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

  private void read(int set, int slot) {
    long number = cache.number(slot);
    if (number == FeederCache.POINTER) {
      // Its stage may be beyond this window's retired ones. The bundle then passes that stage,
      // which has the size.
      pointAt(set, cache.labelHigh(slot), cache.labelLow(slot));
    } else if (FeederCache.stageOf(number) == retired) {
      setRoot(set, FeederCache.sizeOf(number), cache.labelHigh(slot), cache.labelLow(slot));
    }
  }

  private void pointAt(int set, long high, long low) {
    int later = intern(high, low);
    parents[set] = later;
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
