package io.ringstream.forest;

import java.util.Optional;

/**
 * Reads a stage's sets as they were when a {@link GroupSizeHistogram} was taken, in steps of a few
 * milliseconds.
 */
public final class StageSetScanner {
  private static final int SLICE_BLOCKS = 1 << 19;

  private final UnionFind blocks;
  private final SetIds ids;
  private final AddressLists addressLists;
  private final SizeUndoLog changes;
  private final GroupSizeHistogram.SnapshotPoint moment;

  /** The first {@code limit} sets of those sizes, whose roots are {@code fromBlock} or after. */
  public record Search(int fromBlock, long minSize, long maxSize, int limit) {
    public boolean isAmongPieces() {
      return fromBlock >= StageSetPage.FIRST_PIECE;
    }

    boolean admits(long size) {
      return size >= minSize && size <= maxSize;
    }
  }

  StageSetScanner(
      UnionFind blocks,
      SetIds ids,
      AddressLists addressLists,
      SizeUndoLog changes,
      GroupSizeHistogram.SnapshotPoint moment) {
    this.blocks = blocks;
    this.ids = ids;
    this.addressLists = addressLists;
    this.changes = changes;
    this.moment = moment;
  }

  /**
   * Returns the next sets, possibly fewer than requested. Empty if so many sets have changed that
   * the undo log no longer reaches back to the snapshot point.
   */
  public Optional<StageSetPage> find(Search search) {
    if (search.isAmongPieces()) {
      return Optional.of(addressLists.findPieces(search, moment.pieceZones()));
    }
    if (!changes.reachesBackTo(moment.changes())) {
      return Optional.empty();
    }
    int block = search.fromBlock();
    int end = Math.min(moment.blocks(), block + SLICE_BLOCKS);
    long[] notes = changes.since(moment.changes(), block, end);
    var found = new StageSetPage.Builder(search.limit());
    for (int note = 0; block < end && !found.isFull(); block++) {
      long size =
          note < notes.length && SizeUndoLog.root(notes[note]) == block
              ? SizeUndoLog.size(notes[note++])
              : blocks.isRoot(block) ? blocks.size(block) : 0;
      if (search.admits(size)) {
        found.add(block, blocks.label(block), ids.idAt(block, size), size);
      }
    }
    return Optional.of(
        found.build(
            block >= moment.blocks() ? StageSetPage.afterBlocks(moment.pieceZones()) : block));
  }
}
