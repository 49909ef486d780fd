package io.ringstream.shard.store;

import io.ringstream.model.SplitChunk;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Optional;

/**
 * What a segment's two files hold of one chunk. Both parts have the chunk's span, and either may be
 * vacant. The side part either has only links that the main part lacks, or is the whole chunk and
 * overrides the main part.
 */
record ChunkParts(StoredChunk main, StoredChunk side) {

  /** The chunk with its late links on the side. */
  static ChunkParts of(StoredChunk chunk) {
    SplitChunk split = chunk.chunk().split().orElse(null);
    if (split == null) {
      return new ChunkParts(chunk, StoredChunk.vacant(chunk.span()));
    }
    Optional<byte[]> others =
        chunk.isDense()
            ? SurvivingPositions.encodeAllBut(chunk.links(), split.lateRows())
            : Optional.empty();
    return others.isPresent() ? ofDense(chunk, split, others.get()) : ofAny(chunk, split);
  }

  /** Every replica splits each new chunk, so this way lists only the late links' positions. */
  private static ChunkParts ofDense(StoredChunk chunk, SplitChunk split, byte[] onTime) {
    long[] late = new long[split.late().links()];
    for (int i = 0, row = -1; i < late.length; i++) {
      row = split.lateRows().nextSetBit(row + 1);
      late[i] = chunk.from() + row;
    }
    return new ChunkParts(
        new StoredChunk(chunk.from(), chunk.to(), onTime, split.onTime().bytes()),
        StoredChunk.of(chunk.span(), late, split.late()));
  }

  private static ChunkParts ofAny(StoredChunk chunk, SplitChunk split) {
    long[] all = chunk.positions();
    long[] onTime = new long[split.onTime().links()];
    long[] late = new long[split.late().links()];
    int from = 0;
    for (int i = 0; i < late.length; i++) {
      int row = split.lateRows().nextSetBit(from);
      System.arraycopy(all, from, onTime, from - i, row - from);
      late[i] = all[row];
      from = row + 1;
    }
    System.arraycopy(all, from, onTime, from - late.length, all.length - from);
    return new ChunkParts(
        StoredChunk.of(chunk.span(), onTime, split.onTime()),
        StoredChunk.of(chunk.span(), late, split.late()));
  }

  StoredChunk whole() {
    if (side.links() == 0) {
      return main;
    }
    long[] late = side.positions();
    if (main.links() == 0
        || Arrays.binarySearch(late, SurvivingPositions.first(main.from(), main.survivors()))
            >= 0) {
      return side;
    }
    var lateRows = new BitSet();
    if (main.links() + late.length == main.span().length()) {
      for (long position : late) {
        lateRows.set((int) (position - main.from()));
      }
      return StoredChunk.dense(
          main.from(), new SplitChunk(main.chunk(), side.chunk(), lateRows).pack());
    }
    long[] onTime = main.positions();
    long[] all = new long[onTime.length + late.length];
    int from = 0;
    for (int i = 0; i < late.length; i++) {
      int before = -Arrays.binarySearch(onTime, late[i]) - 1;
      System.arraycopy(onTime, from, all, from + i, before - from);
      all[before + i] = late[i];
      lateRows.set(before + i);
      from = before;
    }
    System.arraycopy(onTime, from, all, from + late.length, onTime.length - from);
    return StoredChunk.of(
        main.span(), all, new SplitChunk(main.chunk(), side.chunk(), lateRows).pack());
  }

  /**
   * The side part that would make this chunk {@code changed}. Empty if the main part loses a link.
   */
  Optional<StoredChunk> sideFor(StoredChunk changed) {
    ChunkParts parts = of(changed);
    if (Arrays.equals(parts.main.packed(), main.packed())
        && Arrays.equals(parts.main.survivors(), main.survivors())) {
      return Optional.of(parts.side);
    }
    long[] kept = changed.positions();
    return Arrays.stream(main.positions()).allMatch(at -> Arrays.binarySearch(kept, at) >= 0)
        ? Optional.of(changed)
        : Optional.empty();
  }
}
