package io.ringstream.forest.bulk;

import com.google.common.primitives.UnsignedLongs;
import io.ringstream.forest.file.ForestFileId.Kind;
import io.ringstream.forest.pairs.AnchorFile;
import org.jspecify.annotations.Nullable;

/** A partition's anchors: those of the earlier table, and those that earlier steps have added. */
final class Anchors {
  private final TaskContext context;
  private final RecordSorter added;
  private AnchorFile.@Nullable Reader earlier;

  /** No anchor that may still be asked about has a smaller low half, unsigned. */
  private long nextLow;

  Anchors(PartitionTask task, double eighths) {
    context = task.context;
    added = task.collectSorted(Channel.ANCHORS, eighths);
  }

  /** Names must be asked about in order. */
  boolean contains(long low, long high) {
    return Long.compareUnsigned(low, nextLow) >= 0 && seek(low, high);
  }

  private boolean seek(long low, long high) {
    while (added.isBefore(low, high)) {
      added.advance();
    }
    boolean was = wasAnchor(low, high);
    nextLow =
        UnsignedLongs.min(
            added.hasRecord() ? added.get(0) : -1, earlier == null ? -1 : earlier.nextLow());
    return was || added.isAt(low, high);
  }

  private boolean wasAnchor(long low, long high) {
    if (earlier == null) {
      if (!context.tableSource().hasTable()) {
        return false;
      }
      earlier = new AnchorFile.Reader(context.openEarlier(Kind.ANCHORS));
    }
    return earlier.seek(low, high);
  }
}
