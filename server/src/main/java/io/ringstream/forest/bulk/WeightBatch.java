package io.ringstream.forest.bulk;

/** The weights that a task has added up for a batch of vertices, until it sends them. */
final class WeightBatch {
  final VertexBatch vertices;

  private final TaskContext context;
  private final Weights weights;
  private final RecordSender sender;
  private int nextToSend;
  private long sent;

  WeightBatch(TaskContext context, VertexBatch vertices) {
    this.context = context;
    this.vertices = vertices;
    weights = new Weights(vertices);
    sender = context.newSender(Channel.WEIGHTS);
  }

  /** Returns the vertex's number. A new vertex needs room. */
  int add(long low, long high, long count, long smallestLow, long smallestHigh) {
    int number = vertices.add(low, high);
    weights.add(number, count, smallestLow, smallestHigh);
    return number;
  }

  /** Sends a slice of the batch, and returns whether more is left. If not, the next one begins. */
  boolean sendSome() {
    int end = Math.min(vertices.size(), nextToSend + PartitionTask.RECORDS_PER_SLICE);
    for (int number = nextToSend; number < end; number++) {
      if (weights.count(number) == 0) {
        continue;
      }
      sent++;
      long low = vertices.low(number);
      sender.send(
          context.home(low),
          low,
          vertices.high(number),
          vertices.ticket(number),
          weights.count(number),
          weights.smallestLow(number),
          weights.smallestHigh(number));
    }
    nextToSend = end < vertices.size() ? end : 0;
    if (nextToSend == 0) {
      vertices.startNextBatch();
    }
    return nextToSend > 0;
  }

  long sent() {
    return sent;
  }
}
