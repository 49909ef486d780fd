package io.ringstream.forest.bulk;

/**
 * Passes the groups' labels and sizes back through one round, as replies to the weights that the
 * round was sent. A vertex that had no edge in it is a whole group, and its weight is the reply.
 */
final class LabelTask extends PartitionTask {
  private final WeightReader weights = new WeightReader(collectSorted(Channel.WEIGHTS, 6));
  private final Replies laterLabels =
      collectReplies(Channel.LABELS, context.spec.weightsPerBatch());
  private final RecordSender labels = context.newSender(Channel.LABELS);

  LabelTask(TaskContext context) {
    super(context);
  }

  @Override
  void prefetch(long[] records, int from, int to) {
    laterLabels.prefetch(records, from + 3, to, Channel.VERTICES.width);
  }

  @Override
  boolean advance() {
    if (!weights.sorted.hasRecord()) {
      return false;
    }
    boolean hadEdge = hasStreamed() && weights.sorted.isAt(streamed(0), streamed(1));
    weights.readVertex();
    if (hadEdge) {
      long ticket = streamed(3);
      reply(laterLabels.get(ticket, 1), laterLabels.get(ticket, 2), laterLabels.get(ticket, 3));
      advanceStream();
    } else {
      reply(weights.smallestLow, weights.smallestHigh, weights.count);
    }
    return true;
  }

  private void reply(long low, long high, long size) {
    for (int i = 0; i < weights.tickets.size(); i++) {
      long ticket = weights.tickets.get(i);
      labels.send(VertexBatch.taskOf(ticket), ticket, low, high, size);
    }
  }
}
