package io.ringstream.forest;

import static com.google.common.base.Preconditions.checkState;

import io.ringstream.forest.WindowBundle.Section;
import io.ringstream.model.Label;

/** Passes one {@link WindowBundle} through a stage. */
final class WindowPass {
  private final Stage stage;
  private final UnionFind blocks;
  private final SetIds ids;
  private final GroupEventLog events;
  private final WindowBundle window;
  private final long[] labels;

  /** For each of the window's sets, its block in the stage, if it has one yet. */
  private final int[] found;

  WindowPass(Stage stage, UnionFind blocks, SetIds ids, GroupEventLog events, WindowBundle window) {
    this.stage = stage;
    this.blocks = blocks;
    this.ids = ids;
    this.events = events;
    this.window = window;
    this.labels = window.labels();
    this.found = blocks.findAll(labels, labels.length / 2);
  }

  /** A set that is larger than here has been resolved through a later stage already. */
  void relabel() {
    for (int set = 0; set < found.length; set++) {
      if (found[set] != UnionFind.NONE) {
        int root = blocks.root(found[set]);
        long size = blocks.size(root);
        if (size > window.size(set)) {
          window.relabel(
              set, blocks.high(root), blocks.low(root), size, ids.high(root), ids.low(root));
        }
      }
    }
  }

  void build(GrowingMemory pieceZones, GrowingMemory lists) {
    long piecesOffset = lists.append(window.section(Section.PIECES));
    pieceZones.append(AddressLists.moveZones(window.section(Section.PIECE_ZONES), piecesOffset));
    var counts = new VarintBuffer(window.section(Section.PIECE_COUNTS));
    stage.countNamesOfPieces(counts.get(), counts.get());
    for (int bucket = 0; counts.hasRemaining(); bucket++) {
      stage.countPieces(bucket, counts.get());
    }
    grow(lists.append(window.section(Section.GROWTH_LISTS)));
    for (var joins = new VarintBuffer(window.section(Section.JOINS)); joins.hasRemaining(); ) {
      stage.join(blockOf((int) joins.get()), blockOf((int) joins.get()), joins.getAddress());
    }
  }

  private void grow(long listsOffset) {
    for (var in = new VarintBuffer(window.section(Section.GROWTHS)); in.hasRemaining(); ) {
      int block = blockOf((int) in.get());
      long code = in.get();
      boolean mayLowerId = code % 2 == 1;
      long high = mayLowerId ? in.getLong() : 0;
      long low = mayLowerId ? in.getLong() : 0;
      long names = code / 2;
      long first = in.getAddress();
      int root = stage.grow(block, names, first, listsOffset + in.get());
      long idHigh = ids.high(root);
      long idLow = ids.low(root);
      long sizeBefore = blocks.size(root) - names;
      if (mayLowerId && Label.isSmaller(high, low, idHigh, idLow)) {
        ids.include(root, high, low);
        events.grew(idHigh, idLow, sizeBefore, names, first, high, low);
      } else {
        events.grew(idHigh, idLow, sizeBefore, names, first);
      }
    }
  }

  /** Earlier stages may have given several of the window's sets one label, so this looks again. */
  private int blockOf(int set) {
    if (found[set] == UnionFind.NONE) {
      found[set] = blocks.find(labels[2 * set], labels[2 * set + 1]);
    }
    if (found[set] == UnionFind.NONE) {
      checkState(window.size(set) > 0, "a set reached the builder without its size");
      found[set] = stage.addBlock(labels[2 * set], labels[2 * set + 1], -window.size(set));
      blocks.enterFrom(found[set]);
      ids.include(found[set], window.idHigh(set), window.idLow(set));
    }
    return found[set];
  }
}
