package io.ringstream.forest.bulk;

/** Ends a round. It gives the waiting edges their new ends, and drops those whose ends agree. */
final class RenameTask extends PartitionTask {
  private final Replies renames = collectReplies(Channel.RENAMES, context.spec.offersPerBatch());
  private final RecordSender edges = context.newSender(Channel.EDGES);
  private long edgeCount;

  RenameTask(TaskContext context) {
    super(context);
  }

  @Override
  void prefetch(long[] records, int from, int to) {
    renames.prefetch(records, from, to, Channel.WAITING_EDGES.width);
    renames.prefetch(records, from + 2, to, Channel.WAITING_EDGES.width);
  }

  @Override
  boolean advance() {
    if (!hasStreamed()) {
      return false;
    }
    long low = renames.get(streamed(0), 1);
    long high = renames.get(streamed(0), 2);
    long otherLow = renames.get(streamed(2), 1);
    long otherHigh = renames.get(streamed(2), 2);
    if (low != otherLow || high != otherHigh) {
      edges.send(context.task, low, high, streamed(1), otherLow, otherHigh);
      edgeCount++;
    }
    advanceStream();
    return true;
  }

  @Override
  TaskSummary finish() {
    return TaskSummary.ofRound(0, 0, 0, edgeCount);
  }
}
