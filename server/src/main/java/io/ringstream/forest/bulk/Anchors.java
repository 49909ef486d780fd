package io.ringstream.forest.bulk;

import io.ringstream.forest.file.ForestFileId.Kind;
import io.ringstream.forest.pairs.AnchorFile;
import org.jspecify.annotations.Nullable;

/** A partition's anchors: those of the earlier table, and those that earlier steps have added. */
final class Anchors {
  private final TaskContext context;
  private final RecordSorter added;
  private AnchorFile.@Nullable Reader earlier;

  Anchors(PartitionTask task, double eighths) {
    context = task.context;
    added = task.collectSorted(Channel.ANCHORS, eighths);
  }

  /** Names must be asked about in order. */
  boolean contains(long low, long high) {
    while (added.isBefore(low, high)) {
      added.advance();
    }
    return added.isAt(low, high) || wasAnchor(low, high);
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
