package io.ringstream.forest;

import io.ringstream.forest.journal.JournalFrame;
import io.ringstream.forest.journal.JournalIndex;
import io.ringstream.model.Label;

/**
 * A retired stage's sets as they were at a moment when it was the builder. Its undo log has gone
 * with its memory, so this replays the journal up to that moment, in 8 bytes a block.
 */
final class ReplayedSets {
  private final JournalIndex journal;
  private final int pieceZones;

  /** For a root, the size of its set. For another block, the complement of its parent. */
  private final long[] blocks;

  ReplayedSets(JournalIndex journal, GroupSizeHistogram.SnapshotPoint moment) {
    this.journal = journal;
    this.pieceZones = moment.pieceZones();
    this.blocks = new long[moment.blocks()];
    for (int block = 0; block < blocks.length; block++) {
      long origin = journal.origin(block);
      blocks[block] = origin >= 0 ? 1 : -origin;
    }
    for (int number = 0; number < moment.joins(); number++) {
      JournalFrame.Join join = journal.join(number);
      int srcRoot = root(join.src());
      int absorbed = srcRoot == join.root() ? root(join.dst()) : srcRoot;
      blocks[join.root()] += blocks[absorbed];
      blocks[absorbed] = ~join.root();
    }
  }

  StageSetPage find(StageSetScanner.Search search, RetiredStageFile file) {
    var found = new StageSetPage.Builder(search.limit());
    int block = search.fromBlock();
    for (; block < blocks.length && !found.isFull(); block++) {
      if (blocks[block] > 0 && search.admits(blocks[block])) {
        Label label = journal.label(block);
        found.add(block, label, file.idAt(block, blocks[block], label), blocks[block]);
      }
    }
    return found.build(block >= blocks.length ? StageSetPage.afterBlocks(pieceZones) : block);
  }

  /** Roots are the smallest of random labels, so the trees are shallow. */
  private int root(int block) {
    int at = block;
    while (blocks[at] < 0) {
      at = (int) ~blocks[at];
    }
    return at;
  }
}
