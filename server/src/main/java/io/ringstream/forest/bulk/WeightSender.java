package io.ringstream.forest.bulk;

/** Adds up the weights that one task gives to the vertices that outlive a round, and sends them. */
final class WeightSender {
  private final TaskContext context;
  private final VertexBatch batch;
  private final Weights weights;
  private final RecordSender sender;
  private long sent;

  WeightSender(TaskContext context) {
    this.context = context;
    batch = new VertexBatch(context, context.spec.batchCapacity());
    weights = new Weights(batch);
    sender = context.newSender(Channel.WEIGHTS);
  }

  /** Returns the ticket under which the vertex's label will come back. */
  long add(long low, long high, long count, long smallestLow, long smallestHigh) {
    if (batch.room() == 0) {
      flush();
    }
    int number = batch.add(low, high);
    weights.add(number, count, smallestLow, smallestHigh);
    return batch.ticket(number);
  }

  /** Returns how many records have been sent in all. */
  long finish() {
    flush();
    return sent;
  }

  private void flush() {
    for (int number = 0; number < batch.size(); number++) {
      long low = batch.low(number);
      sender.send(
          context.home(low),
          low,
          batch.high(number),
          batch.ticket(number),
          weights.count(number),
          weights.smallestLow(number),
          weights.smallestHigh(number));
    }
    sent += batch.size();
    batch.startNextBatch();
  }
}
