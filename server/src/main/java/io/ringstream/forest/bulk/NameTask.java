package io.ringstream.forest.bulk;

/**
 * Goes through a partition's names in order, each with its group and its hook. The members of a
 * small group are listed together, at the home of its label. Those of a large one stay at their own
 * homes, since no one partition could hold them.
 */
abstract class NameTask extends PartitionTask {
  private static final int MAX_SMALL_GROUP = 1024;

  /** If the current name has a hook, it is the current record. */
  final RecordSorter hooks = collectSorted(Channel.HOOKS, 1);

  private final Replies labels = collectReplies(Channel.LABELS, context.spec.weightsPerBatch());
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

  NameTask(TaskContext context) {
    super(context);
  }

  @Override
  final void prefetch(long[] records, int from, int to) {
    labels.prefetch(records, from + 3, to, Channel.NAMES.width);
  }

  /** Moves to the next name, which must have been streamed in. */
  final void readName() {
    if (hasHook) {
      hooks.advance();
    }
    low = streamed(0);
    high = streamed(1);
    nameLink = streamed(2);
    isLeaf = LinkEnd.isLeaf(nameLink);
    hasHook = !isLeaf && hooks.isAt(low, high);
    treeLink = isLeaf ? nameLink : hasHook ? hooks.get(2) : LinkEnd.NONE;
    groupLow = labels.get(streamed(3), 1);
    groupHigh = labels.get(streamed(3), 2);
    groupSize = labels.get(streamed(3), 3);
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
