package io.ringstream.forest.bulk;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import io.ringstream.forest.pairs.PairBlock;
import org.jspecify.annotations.Nullable;

/**
 * Goes through a partition's names in order, each with its group and its hook. The members of a
 * small group are listed together, at the home of its label. Those of a large one stay at their own
 * homes, since no one partition could hold them.
 *
 * <p>The names are streamed in. With a table of pairs only the anchors are, and the satellites come
 * between them from a second pass over the table.
 */
abstract class NameTask extends PartitionTask {
  private static final int MAX_SMALL_GROUP = 1024;

  /** If the current name has a hook, it is the current record. */
  final RecordSorter hooks;

  final @Nullable TableRows table;

  // A task has one of these.
  private final @Nullable TableLabels tableLabels;
  private final @Nullable Replies labels;

  private final int maxSmallGroup =
      Math.clamp(context.spec.memoryBytes() / 1024, 2, MAX_SMALL_GROUP);

  // The current name.
  long low;
  long high;
  long nameLink;
  boolean isLeaf;
  boolean hasHook;
  long treeLink;
  long groupLow;
  long groupHigh;
  long groupSize;

  /** It takes three eighths of the task's memory, or over seven with a table. */
  NameTask(TaskContext context, boolean writesTable) {
    super(context);
    if (context.spec.table() == null) {
      hooks = collectSorted(Channel.HOOKS, 1);
      table = null;
      tableLabels = null;
      labels = collectReplies(Channel.LABELS, context.spec.weightsPerBatch());
    } else {
      hooks = collectSorted(Channel.HOOKS, 0.3);
      table = new TableRows(this, 0.5, writesTable);
      tableLabels = new TableLabels(this, table);
      labels = null;
    }
  }

  abstract void takeName();

  /** Like {@link #advance}, once all names have been taken. */
  boolean advanceAfterNames() {
    return false;
  }

  @Override
  final boolean advance() {
    if (tableLabels != null && takeSatellites(tableLabels)) {
      return true;
    }
    if (!hasStreamed()) {
      return advanceAfterNames();
    }
    readName();
    takeName();
    if (hasHook) {
      hooks.advance();
    }
    return true;
  }

  @Override
  final void prefetch(long[] records, int from, int to) {
    if (labels != null) {
      labels.prefetch(records, from + 3, to, Channel.NAMES.width);
    }
  }

  /** Returns false if no satellite is left before the streamed name. */
  private boolean takeSatellites(TableLabels satellites) {
    for (; satellites.hasSatellite(); satellites.advance()) {
      low = satellites.low();
      high = satellites.high();
      if (hasStreamed() && !isBeforeStreamed()) {
        return false;
      }
      nameLink = satellites.link() | LinkEnd.LEAF;
      treeLink = nameLink;
      isLeaf = true;
      hasHook = false;
      satellites.findGroupOfSatellite();
      takeGroup(satellites);
      takeName();
    }
    if (!satellites.readBlock()) {
      return false;
    }
    spend(PairBlock.MAX_ENTRIES);
    return true;
  }

  private void takeGroup(TableLabels found) {
    groupLow = found.groupLow;
    groupHigh = found.groupHigh;
    groupSize = found.groupSize;
  }

  private boolean isBeforeStreamed() {
    if (low != streamed(0)) {
      return Long.compareUnsigned(low, streamed(0)) < 0;
    }
    checkState(high != streamed(1), "the table has a pair with a name that is no anchor");
    return Long.compareUnsigned(high, streamed(1)) < 0;
  }

  private void readName() {
    low = streamed(0);
    high = streamed(1);
    nameLink = streamed(2);
    isLeaf = LinkEnd.isLeaf(nameLink);
    hasHook = !isLeaf && hooks.isAt(low, high);
    treeLink = isLeaf ? nameLink : hasHook ? hooks.get(2) : LinkEnd.NONE;
    if (labels != null) {
      groupLow = labels.get(streamed(3), 1);
      groupHigh = labels.get(streamed(3), 2);
      groupSize = labels.get(streamed(3), 3);
    } else {
      requireNonNull(tableLabels).findGroupOfAnchor(streamed(3));
      takeGroup(tableLabels);
    }
    advanceStream();
  }

  /** The partition that lists the current name as a member. */
  final int memberPartition() {
    return groupSize <= maxSmallGroup ? context.home(groupLow) : context.task;
  }

  /**
   * Sorts larger groups first. Its scale is logarithmic, so that a giant group has a bucket to
   * itself from the start.
   */
  static long sizeKey(long size) {
    return ~Double.doubleToRawLongBits((double) size);
  }

  static long sizeOf(long sizeKey) {
    return (long) Double.longBitsToDouble(~sizeKey);
  }
}
