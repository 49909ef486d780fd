package io.ringstream.forest.bulk;

import static com.google.common.base.Preconditions.checkState;

/**
 * A vertex that nothing pins hooks on to the other end of the edge that it chose. That end is
 * pinned, and stays. So a round's hooks form stars, and their links can never close a cycle. If two
 * vertices chose the same link, the one at its destination disregards the other's pin.
 */
final class HookTask extends PartitionTask {
  private final WeightReader oldWeights = new WeightReader(collectSorted(Channel.WEIGHTS, 4));
  private final RecordSorter pins = collectSorted(Channel.PINS, 2);
  private final WeightSender weights = new WeightSender(context, Channel.VERTICES);
  private final RecordSender renames = context.newSender(Channel.RENAMES);

  private final RecordSender hooks = context.newSender(Channel.HOOKS);
  private final int round;
  private long vertexCount;

  // The current vertex, and the one that stands for it from now on.
  private boolean hasVertex;
  private long low;
  private long high;
  private long newLow;
  private long newHigh;

  HookTask(TaskContext context, int round) {
    super(context);
    this.round = round;
  }

  @Override
  boolean advance() {
    if (!hasStreamed() || weights.isFull()) {
      endSlice();
      return weights.sendSome() || hasStreamed();
    }
    if (!hasVertex || streamed(0) != low || streamed(1) != high) {
      if (oldWeights.sorted.isBefore(streamed(0), streamed(1))) {
        oldWeights.sorted.advance(); // A vertex without edges is a whole group.
        return true;
      }
      decide();
    }
    renames.send(VertexBatch.taskOf(streamed(3)), streamed(3), newLow, newHigh);
    advanceStream();
    return true;
  }

  @Override
  TaskSummary finish() {
    return TaskSummary.ofRound(0, vertexCount, weights.sent(), 0);
  }

  private void decide() {
    hasVertex = true;
    low = streamed(0);
    high = streamed(1);
    long link = streamed(2);
    boolean stays = false;
    for (; pins.isAt(low, high); pins.advance()) {
      stays |= pins.get(2) != link || !LinkEnd.isDst(link);
    }
    newLow = stays ? low : streamed(4);
    newHigh = stays ? high : streamed(5);
    if (stays) {
      vertexCount++;
    } else {
      hooks.send(context.task, low, high, link, round, newLow, newHigh);
    }
    checkState(oldWeights.sorted.isAt(low, high), "an edge ends at a vertex that is gone");
    oldWeights.readVertex();
    weights.add(
        low,
        high,
        link,
        newLow,
        newHigh,
        oldWeights.count,
        oldWeights.smallestLow,
        oldWeights.smallestHigh);
  }
}
