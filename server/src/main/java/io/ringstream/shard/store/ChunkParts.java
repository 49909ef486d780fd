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
    long[] onTime = main.positions();
    long[] late = side.positions();
    if (onTime.length == 0 || Arrays.binarySearch(late, onTime[0]) >= 0) {
      return side;
    }
    long[] all = new long[onTime.length + late.length];
    var lateRows = new BitSet();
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
