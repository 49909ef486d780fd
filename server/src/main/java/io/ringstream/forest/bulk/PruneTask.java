package io.ringstream.forest.bulk;

/**
 * Round 0. A name that nothing pins is a <i>leaf</i>, and hooks on to the other end of its first
 * link. In most graphs, most names are leaves. All other candidates become edges. Their other ends
 * were pinned, so only this task has to know which names are leaves.
 */
final class PruneTask extends PartitionTask {
  private final RecordSorter pins = collectSorted(Channel.PINS, 3, 2);
  private final WeightSender weights = new WeightSender(context);
  private final RecordSender names = context.newSender(Channel.NAMES);
  private final RecordSender edges = context.newSender(Channel.EDGES);
  private long nameCount;
  private long vertexCount;
  private long edgeCount;

  // The current name, and the vertex that stands for it from now on.
  private long low;
  private long high;
  private long vertexLow;
  private long vertexHigh;

  PruneTask(TaskContext context) {
    super(context);
  }

  @Override
  boolean advance() {
    if (!hasStreamed()) {
      return false;
    }
    boolean isFirst = nameCount == 0 || streamed(0) != low || streamed(1) != high;
    low = streamed(0);
    high = streamed(1);
    long link = LinkEnd.withMark(streamed(2), false);
    long otherLow = streamed(3);
    long otherHigh = streamed(4);
    advanceStream();

    boolean yields = yieldsToOtherEnd(link, isFirst);
    if (isFirst) {
      boolean isLeaf = !yields && !pins.isAt(low, high) && (otherLow != low || otherHigh != high);
      vertexLow = isLeaf ? otherLow : low;
      vertexHigh = isLeaf ? otherHigh : high;
      long ticket = weights.add(vertexLow, vertexHigh, 1, low, high);
      names.send(context.task, low, high, LinkEnd.withMark(link, isLeaf), ticket);
      nameCount++;
      vertexCount += isLeaf ? 0 : 1;
    }
    if (!yields && (otherLow != vertexLow || otherHigh != vertexHigh)) {
      edges.send(context.task, vertexLow, vertexHigh, link, otherLow, otherHigh);
      edgeCount++;
    }
    return true;
  }

  @Override
  TaskSummary finish() {
    return TaskSummary.ofRound(nameCount, vertexCount, weights.finish(), edgeCount);
  }

  /**
   * If both ends kept a seed, each has the other's pin for it, and one must yield. The link goes to
   * the end whose first link it is, and in a tie to the destination. This consumes that pin.
   */
  private boolean yieldsToOtherEnd(long link, boolean isFirst) {
    while (pins.isBefore(low, high) || (pins.isAt(low, high) && pins.get(2) < link)) {
      pins.advance();
    }
    if (!pins.isAt(low, high) || LinkEnd.order(pins.get(2)) != LinkEnd.order(link)) {
      return false;
    }
    boolean isOthersFirst = LinkEnd.isMarked(pins.get(2));
    pins.advance();
    return isOthersFirst == isFirst ? !LinkEnd.isDst(link) : isOthersFirst;
  }
}
