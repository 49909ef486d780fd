package io.ringstream.shard.index;

import io.ringstream.shard.store.PositionRange;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;

/**
 * The hashes of the names in chunks that no run covers yet. Every scan must search the newest links
 * of every shard, so the first to read such a chunk notes its names, and later ones mostly skip it.
 * Any thread may call.
 */
final class UnindexedChunks {
  /** One megabyte, which is several times what waits to be indexed when all is well. */
  private static final int MAX_HASHES = 1 << 18;

  /** A chunk's objects take as much memory as this many hashes. */
  private static final int CHUNK_OVERHEAD = 32;

  private final TreeMap<Long, Noted> byStart = new TreeMap<>();
  private int hashes;
  private long linksRead;

  private record Noted(PositionRange span, int[] sortedHashes) {}

  /** How many unindexed links readers have gone through since a run was last added. */
  synchronized long linksRead() {
    return linksRead;
  }

  synchronized void countRead(PositionRange span) {
    linksRead += span.length();
  }

  synchronized void note(PositionRange span, Supplier<int[]> names) {
    if (hashes < MAX_HASHES && !byStart.containsKey(span.from())) {
      int[] sorted = names.get();
      Arrays.sort(sorted);
      byStart.put(span.from(), new Noted(span, sorted));
      hashes += CHUNK_OVERHEAD + sorted.length;
    }
  }

  /** The first part of the span that may have a name with one of those hashes. It may be empty. */
  synchronized PositionRange firstCandidate(PositionRange span, int[] wanted) {
    long from = span.from();
    while (from < span.to()) {
      Map.Entry<Long, Noted> floor = byStart.floorEntry(from);
      if (floor == null || !floor.getValue().span().contains(from)) {
        Long next = byStart.higherKey(from);
        return new PositionRange(from, next == null ? span.to() : Math.min(span.to(), next));
      }
      long to = Math.min(span.to(), floor.getValue().span().to());
      for (int hash : wanted) {
        if (Arrays.binarySearch(floor.getValue().sortedHashes(), hash) >= 0) {
          return new PositionRange(from, to);
        }
      }
      from = to;
    }
    return new PositionRange(from, from);
  }

  synchronized void forget(PositionRange span) {
    linksRead = 0;
    byStart.values().removeIf(chunk -> chunk.span().overlaps(span));
    hashes =
        byStart.values().stream().mapToInt(it -> CHUNK_OVERHEAD + it.sortedHashes().length).sum();
  }
}
