package io.ringstream.forest.bulk;

import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import io.ringstream.forest.pairs.AnchorNumbers;
import io.ringstream.forest.pairs.PairBlock;
import io.ringstream.model.Label;
import java.lang.foreign.MemorySegment;

/**
 * A union-find over the numbered anchors of one partition, which adds up each set's satellites. A
 * set gets a <i>tally</i> with its first satellite, if one is free, and a join frees one of two.
 *
 * <pre>
 * cell  = the parent + 1, or for a root 0, or -1 - its tally
 * tally = satellites, or -2 - the next free tally | their smallest fingerprint | one of its anchors
 * </pre>
 */
final class AnchorSets {
  static final int NO_TALLY = -1;

  private static final int COUNT = 0;
  private static final int SMALLEST_LOW = 1;
  private static final int SMALLEST_HIGH = 2;
  private static final int ANCHOR = 3;
  private static final int TALLY_WORDS = 4;

  private final TaskContext context;
  private final MemorySegment cells;
  private final MemorySegment tallies;
  private final int maxTallies;
  private int tallyEnd;
  private int freeTally = NO_TALLY;

  AnchorSets(TaskContext context) {
    this.context = context;
    maxTallies = context.spec.tallies();
    cells = context.newMemory((long) context.spec.numberedAnchors() * Integer.BYTES);
    tallies = context.newMemory((long) maxTallies * TALLY_WORDS * Long.BYTES);
  }

  /** Reads two steps towards each root, so that the misses overlap. */
  void prefetch(PairBlock block) {
    long sum = 0;
    for (int at = 0; at < block.size; at++) {
      sum += cell(Math.max(0, block.anchor[at]));
    }
    for (int at = 0; at < block.size; at++) {
      int cell = cell(Math.max(0, block.anchor[at]));
      sum += cell(Math.max(0, cell - 1)) + get(Math.max(0, -1 - cell), COUNT);
    }
    context.prefetched = sum;
  }

  /** If not, it has been in a join or has had a satellite. */
  boolean mayBeNew(int anchor) {
    return cell(anchor) == 0;
  }

  /** Returns false if they were in one set already. */
  boolean join(int a, int b) {
    int rootA = root(a);
    int rootB = root(b);
    if (rootA == rootB) {
      return false;
    }
    boolean keepsA = count(rootA) >= count(rootB);
    int kept = keepsA ? rootA : rootB;
    int joined = keepsA ? rootB : rootA;
    int tally = -1 - cell(joined);
    if (tally != NO_TALLY) {
      add(-1 - cell(kept), get(tally, COUNT), get(tally, SMALLEST_LOW), get(tally, SMALLEST_HIGH));
      set(tally, COUNT, -2L - freeTally);
      freeTally = tally;
    }
    setCell(joined, kept + 1);
    return true;
  }

  /** Returns false, and counts nothing, if the anchor's set can get no tally. */
  boolean addSatellite(int anchor, long low, long high) {
    int root = root(anchor);
    int tally = -1 - cell(root);
    if (tally != NO_TALLY) {
      add(tally, 1, low, high);
      return true;
    }
    if (freeTally != NO_TALLY) {
      tally = freeTally;
      freeTally = (int) (-2 - get(tally, COUNT));
    } else if (tallyEnd < maxTallies) {
      tally = tallyEnd++;
    } else {
      return false;
    }
    setCell(root, -1 - tally);
    set(tally, COUNT, 1);
    set(tally, SMALLEST_LOW, low);
    set(tally, SMALLEST_HIGH, high);
    set(tally, ANCHOR, anchor);
    return true;
  }

  int tallyOf(int anchor) {
    return -1 - cell(root(anchor));
  }

  /** All tallies in use are below this. */
  int tallyEnd() {
    return tallyEnd;
  }

  /** Sends the tally as a weight of one of its anchors. Returns false if it is free. */
  boolean send(int tally, AnchorNumbers numbers, RecordSender weights) {
    if (get(tally, COUNT) < 0) {
      return false;
    }
    int anchor = (int) get(tally, ANCHOR);
    weights.send(
        context.home(numbers.low(anchor)),
        numbers.low(anchor),
        numbers.high(anchor),
        TableTickets.ofTally(context.task, tally),
        get(tally, COUNT),
        get(tally, SMALLEST_LOW),
        get(tally, SMALLEST_HIGH));
    return true;
  }

  private void add(int tally, long count, long low, long high) {
    set(tally, COUNT, get(tally, COUNT) + count);
    if (Label.isSmaller(high, low, get(tally, SMALLEST_HIGH), get(tally, SMALLEST_LOW))) {
      set(tally, SMALLEST_LOW, low);
      set(tally, SMALLEST_HIGH, high);
    }
  }

  private long count(int root) {
    return cell(root) == 0 ? 0 : get(-1 - cell(root), COUNT);
  }

  private int root(int anchor) {
    int at = anchor;
    for (int up = cell(at); up > 0; up = cell(at)) {
      int twoUp = cell(up - 1);
      if (twoUp <= 0) {
        return up - 1;
      }
      setCell(at, twoUp);
      at = twoUp - 1;
    }
    return at;
  }

  private int cell(int anchor) {
    return cells.getAtIndex(JAVA_INT_UNALIGNED, anchor);
  }

  private void setCell(int anchor, int cell) {
    cells.setAtIndex(JAVA_INT_UNALIGNED, anchor, cell);
  }

  private long get(int tally, int word) {
    return tallies.getAtIndex(JAVA_LONG_UNALIGNED, (long) tally * TALLY_WORDS + word);
  }

  private void set(int tally, int word, long value) {
    tallies.setAtIndex(JAVA_LONG_UNALIGNED, (long) tally * TALLY_WORDS + word, value);
  }
}
