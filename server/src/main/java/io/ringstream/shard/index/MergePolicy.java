package io.ringstream.shard.index;

import io.ringstream.shard.store.PositionRange;
import java.util.List;

/** Decides which runs to merge next. It has no side effects. */
final class MergePolicy {
  static final int MAX_INPUTS = 32;

  /** A merged run is at least this many times as long as any input, so a link is merged rarely. */
  private static final int GROWTH = 7;

  /** Merging this many runs costs hardly more a link, but questions must open them meanwhile. */
  private static final int WIDE_GROWTH = 24;

  /** About 1.5 GB. It bounds the disk that a merge needs, and a reader's set of buckets. */
  static final long MAX_POSITIONS = 1L << 28;

  /**
   * A restart deletes every run that reaches beyond the closed segments, because the log may
   * replace those links. So only runs that are quick to build again may do so.
   */
  private static final long MAX_UNSYNCED_POSITIONS = 1L << 22;

  /**
   * A cut by time rewrites the run in which its limit lies. So a run of over this many positions
   * may cover only a third of the replica's links.
   */
  private static final long SOON_FILTERED_POSITIONS = 1L << 26;

  private MergePolicy() {}

  /**
   * The oldest and then the longest series of adjacent runs that is worth merging, or none.
   *
   * @param runs in the order of their first positions
   * @param closedEnd where the replica's closed segments end
   * @param mayWait whether to wait for a wide merge, unless no more runs would fit into it
   */
  static List<IndexRun> next(
      List<IndexRun> runs, long closedEnd, long storedLinks, boolean mayWait) {
    long maxPositions = Math.clamp(storedLinks / 3, SOON_FILTERED_POSITIONS, MAX_POSITIONS);
    for (int first = 0; first < runs.size(); first++) {
      int best = first;
      long from = runs.get(first).span().from();
      long to = from;
      long longest = 0;
      for (int last = first; last < Math.min(runs.size(), first + MAX_INPUTS); last++) {
        IndexRun run = runs.get(last);
        if (run.span().from() != to
            || run.span().to() - from > maxPositions
            || !mayKeep(new PositionRange(from, run.span().to()), closedEnd)) {
          break;
        }
        to = run.span().to();
        longest = Math.max(longest, run.span().length());
        boolean isFull =
            to - from + longest > maxPositions
                || (last + 1 - first == MAX_INPUTS && GROWTH * run.span().length() >= longest);
        int growth = mayWait && !isFull ? WIDE_GROWTH : GROWTH;
        if (to - from >= growth * longest) {
          best = last;
        }
      }
      if (best > first) {
        return List.copyOf(runs.subList(first, best + 1));
      }
    }
    return List.of();
  }

  static boolean mayKeep(PositionRange merged, long closedEnd) {
    return merged.length() <= (merged.to() > closedEnd ? MAX_UNSYNCED_POSITIONS : MAX_POSITIONS);
  }
}
