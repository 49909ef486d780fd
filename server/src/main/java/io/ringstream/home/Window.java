package io.ringstream.home;

import io.ringstream.forest.Bundle;
import io.ringstream.forest.NameRecord;
import io.ringstream.forest.WindowBundleBuilder;
import io.ringstream.model.Label;
import io.ringstream.model.LinkAddress;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/**
 * A spanning forest of some consecutive links of one shard, and what is known of its names. It
 * gives each name that it has won a parent and a set, and turns the remaining links into joins.
 * Names go by their numbers in the contracted {@link Bundle}, and the ends of link {@code n} are
 * {@code 2n} and {@code 2n + 1}.
 *
 * <p>Windows run at once, and each may win names that another needs. A window waits for another
 * only to place a leaf, and only for a name that its winner binds without waiting. So no two wait
 * for each other, and parents form no cycle.
 */
final class Window {
  static final int NONE = -1;

  final Bundle links;
  final WindowSets sets;

  /** For each name, a depth or another state of {@link ClaimCodec}. */
  final byte[] states;

  /** For each name that has a depth, its set. */
  final int[] setOf;

  /** The names that this window has added to existing sets. */
  final BitSet grown = new BitSet();

  /** Those of them that no home has taken into a sum, and that its own bundle must have. */
  private final BitSet ownGrown = new BitSet();

  /**
   * For each name, its first end of a link to another name; and for each such end, the name's next.
   */
  private final int[] firstEnd;

  private final int[] nextEnd;

  /** For each name, the end whose address its record has. */
  private final int[] recordedEnd;

  /** The links that need no join. */
  private final BitSet settled = new BitSet();

  /** The names that have been placed, in that order. A piece is a range of them. */
  private final int[] placed;

  private final BitSet pieceRoots = new BitSet();
  private int placedCount;

  /** Grown names, ordered by their sets. */
  record Growths(int[] names, int[] ends) {
    int sets() {
      return ends.length - 1;
    }

    int from(int set) {
      return set == 0 ? 0 : ends[set - 1];
    }

    int to(int set) {
      return ends[set];
    }
  }

  Window(Bundle links, WindowSets sets) {
    this.links = links;
    this.sets = sets;
    this.states = new byte[links.labels()];
    this.setOf = new int[links.labels()];
    this.firstEnd = new int[links.labels()];
    this.nextEnd = new int[2 * links.links()];
    this.recordedEnd = new int[links.labels()];
    this.placed = new int[links.labels()];
    Arrays.fill(states, ClaimCodec.PENDING);
    Arrays.fill(firstEnd, NONE);
    for (int end = nextEnd.length - 1; end >= 0; end--) {
      int name = links.end(end);
      recordedEnd[name] = end;
      if (name == links.end(end ^ 1)) {
        settled.set(end / 2);
      } else {
        nextEnd[end] = firstEnd[name];
        firstEnd[name] = end;
      }
    }
  }

  /** Whether the name has one neighbour only, whose record is not known. */
  boolean mayWait(int name) {
    int end = firstEnd[name];
    return end != NONE && nextEnd[end] == NONE && !ClaimCodec.isDepth(states[links.end(end ^ 1)]);
  }

  int placedCount() {
    return placedCount;
  }

  int placed(int index) {
    return placed[index];
  }

  long address(int name) {
    long link = links.address(recordedEnd[name] / 2);
    return recordedEnd[name] % 2 == 0 ? link : LinkAddress.dstOf(link);
  }

  /**
   * Places the names that this window has won: first those that a known name leads to, and then the
   * rest as pieces.
   *
   * @param leavesWait whether to leave out the leaves of pending names. Each would otherwise be a
   *     piece, and cost the builder a join.
   * @return whether it has placed all
   */
  boolean place(boolean leavesWait) {
    int first = placedCount;
    for (int end = 0; end < nextEnd.length; end++) {
      if (states[links.end(end)] == ClaimCodec.WON
          && states[links.end(end ^ 1)] < NameRecord.MAX_DEPTH) {
        adopt(end);
      }
    }
    adoptDescendants(first);
    for (int i = first; i < placedCount; i++) {
      grown.set(placed[i]);
      ownGrown.set(placed[i]);
    }
    boolean all = true;
    for (int name = 0; name < states.length; name++) {
      if (states[name] != ClaimCodec.WON) {
        continue;
      }
      if (leavesWait
          && mayWait(name)
          && states[links.end(firstEnd[name] ^ 1)] == ClaimCodec.PENDING) {
        all = false;
      } else {
        placePiece(name);
      }
    }
    return all;
  }

  /**
   * The sets whose roots the bundle needs, as far as the names have sets yet. A link needs none
   * once its two sets have met.
   */
  BitSet neededSets() {
    var needed = new BitSet();
    for (int name = ownGrown.nextSetBit(0); name >= 0; name = ownGrown.nextSetBit(name + 1)) {
      needed.set(setOf[name]);
    }
    for (int link = settled.nextClearBit(0);
        link < links.links();
        link = settled.nextClearBit(link + 1)) {
      if (!ClaimCodec.isDepth(states[links.end(2 * link)])
          || !ClaimCodec.isDepth(states[links.end(2 * link + 1)])) {
        continue;
      }
      int src = sets.latest(setOf[links.end(2 * link)]);
      int dst = sets.latest(setOf[links.end(2 * link + 1)]);
      if (src == dst) {
        settled.set(link);
      } else {
        needed.set(src);
        needed.set(dst);
      }
    }
    return needed;
  }

  /** The growths that are still its own, by the latest labels that it knows. */
  Growths growths() {
    int[] ends = new int[sets.count() + 1];
    for (int name = ownGrown.nextSetBit(0); name >= 0; name = ownGrown.nextSetBit(name + 1)) {
      ends[sets.latest(setOf[name]) + 1]++;
    }
    for (int set = 0; set < sets.count(); set++) {
      ends[set + 1] += ends[set];
    }
    int[] names = new int[ownGrown.cardinality()];
    for (int name = ownGrown.nextSetBit(0); name >= 0; name = ownGrown.nextSetBit(name + 1)) {
      names[ends[sets.latest(setOf[name])]++] = name;
    }
    return new Growths(names, ends);
  }

  /** Notes that a home has taken that set's growth into its sum. */
  void handOver(Growths growths, int set) {
    for (int at = growths.from(set); at < growths.to(set); at++) {
      ownGrown.clear(growths.names()[at]);
    }
  }

  /**
   * Adds what the ring must do for this window, and returns the number of joins. The needed sets
   * must have reached their roots.
   */
  int addTo(WindowBundleBuilder bundle) {
    int[] numbers = new int[sets.count()];
    Arrays.fill(numbers, NONE);
    IntUnaryOperator number =
        root -> {
          if (numbers[root] == NONE) {
            numbers[root] = sets.addTo(bundle, root);
          }
          return numbers[root];
        };
    long[] addresses = new long[placedCount];
    addPieces(bundle, addresses);
    addGrowths(bundle, addresses, number);
    return addJoins(bundle, number);
  }

  private void placePiece(int root) {
    int first = placedCount;
    states[root] = 0;
    placed[placedCount++] = root;
    pieceRoots.set(first);
    adoptDescendants(first);
    int smallest = smallest(placed, first, placedCount);
    int set = sets.addPiece(high(smallest), low(smallest), placedCount - first);
    for (int i = first; i < placedCount; i++) {
      setOf[placed[i]] = set;
    }
  }

  private void adoptDescendants(int first) {
    for (int i = first; i < placedCount; i++) {
      if (states[placed[i]] == NameRecord.MAX_DEPTH) {
        continue;
      }
      for (int end = firstEnd[placed[i]]; end != NONE; end = nextEnd[end]) {
        if (states[links.end(end ^ 1)] == ClaimCodec.WON) {
          adopt(end ^ 1);
        }
      }
    }
  }

  /** Makes the name at that end a child of the one at the other. */
  private void adopt(int end) {
    int child = links.end(end);
    int parent = links.end(end ^ 1);
    states[child] = (byte) (states[parent] + 1);
    setOf[child] = setOf[parent];
    recordedEnd[child] = end;
    settled.set(end / 2);
    placed[placedCount++] = child;
  }

  private void addPieces(WindowBundleBuilder bundle, long[] addresses) {
    for (int from = pieceRoots.nextSetBit(0); from >= 0; from = pieceRoots.nextSetBit(from + 1)) {
      int to = from;
      for (;
          to < placedCount && !grown.get(placed[to]) && setOf[placed[to]] == setOf[placed[from]];
          to++) {
        addresses[to] = address(placed[to]);
      }
      int smallest = smallest(placed, from, to);
      bundle.piece(high(smallest), low(smallest), addresses, from, to);
    }
  }

  private void addGrowths(WindowBundleBuilder bundle, long[] addresses, IntUnaryOperator number) {
    Growths growths = growths();
    int[] names = growths.names();
    for (int at = 0; at < names.length; at++) {
      addresses[at] = address(names[at]);
    }
    for (int root = 0; root < growths.sets(); root++) {
      int from = growths.from(root);
      int to = growths.to(root);
      if (to > from) {
        int smallest = smallest(names, from, to);
        bundle.growth(number.applyAsInt(root), high(smallest), low(smallest), addresses, from, to);
      }
    }
  }

  /** Sends only a spanning forest of the links between sets. */
  private int addJoins(WindowBundleBuilder bundle, IntUnaryOperator number) {
    int[] joinedTo = IntStream.range(0, sets.count()).toArray();
    int joins = 0;
    for (int link = settled.nextClearBit(0);
        link < links.links();
        link = settled.nextClearBit(link + 1)) {
      int src = sets.latest(setOf[links.end(2 * link)]);
      int dst = sets.latest(setOf[links.end(2 * link + 1)]);
      int srcTop = WindowSets.top(joinedTo, src);
      int dstTop = WindowSets.top(joinedTo, dst);
      if (srcTop != dstTop) {
        joinedTo[Math.max(srcTop, dstTop)] = Math.min(srcTop, dstTop);
        bundle.join(number.applyAsInt(src), number.applyAsInt(dst), links.address(link));
        joins++;
      }
    }
    return joins;
  }

  int smallest(int[] names, int from, int to) {
    int smallest = names[from];
    for (int i = from + 1; i < to; i++) {
      if (Label.isSmaller(high(names[i]), low(names[i]), high(smallest), low(smallest))) {
        smallest = names[i];
      }
    }
    return smallest;
  }

  long high(int name) {
    return links.labelWords()[2 * name];
  }

  long low(int name) {
    return links.labelWords()[2 * name + 1];
  }
}
