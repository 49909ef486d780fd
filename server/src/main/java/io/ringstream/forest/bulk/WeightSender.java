package io.ringstream.forest.bulk;

/**
 * Adds up the weights that one task gives to the vertices that outlive a round, and sends them. For
 * each vertex that gives its weight, it notes the ticket under which the label will come back. It
 * takes a quarter of the task's memory.
 */
final class WeightSender {
  private static final int HELD_WIDTH = 8;

  private final TaskContext context;
  private final VertexBatch batch;
  private final Weights weights;
  private final RecordSender sender;
  private final RecordSender tickets;

  /** The arguments of the latest calls, held back so that their misses in the batch overlap. */
  private final long[] held;

  private int heldEnd;
  private int nextToSend;
  private long sent;

  WeightSender(TaskContext context, Channel ticketChannel) {
    this.context = context;
    batch = new VertexBatch(context, context.spec.weightsPerBatch());
    held = new long[Math.clamp(batch.room() / 4, 1, TaskContext.RECORDS_PER_PREFETCH) * HELD_WIDTH];
    weights = new Weights(batch);
    sender = context.newSender(Channel.WEIGHTS);
    tickets = context.newSender(ticketChannel);
  }

  /** A vertex gives its weight to the target, which is the vertex itself if it stays. */
  void add(
      long low,
      long high,
      long link,
      long targetLow,
      long targetHigh,
      long count,
      long smallestLow,
      long smallestHigh) {
    int at = heldEnd;
    held[at] = low;
    held[at + 1] = high;
    held[at + 2] = link;
    held[at + 3] = targetLow;
    held[at + 4] = targetHigh;
    held[at + 5] = count;
    held[at + 6] = smallestLow;
    held[at + 7] = smallestHigh;
    heldEnd += HELD_WIDTH;
    if (heldEnd == held.length) {
      addHeld();
    }
  }

  /** Whether the batch must be sent before anything more is added. */
  boolean isFull() {
    return batch.room() * HELD_WIDTH < held.length;
  }

  /** Sends a slice of the batch, and returns whether more is left. */
  boolean sendSome() {
    addHeld();
    int end = Math.min(batch.size(), nextToSend + PartitionTask.RECORDS_PER_SLICE);
    for (int number = nextToSend; number < end; number++) {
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
    sent += end - nextToSend;
    nextToSend = end < batch.size() ? end : 0;
    if (nextToSend == 0) {
      batch.startNextBatch();
    }
    return nextToSend > 0;
  }

  long sent() {
    return sent;
  }

  private void addHeld() {
    batch.prefetch(held, 4, heldEnd, HELD_WIDTH);
    for (int at = 0; at < heldEnd; at += HELD_WIDTH) {
      int number = batch.add(held[at + 3], held[at + 4]);
      weights.add(number, held[at + 5], held[at + 6], held[at + 7]);
      tickets.send(context.task, held[at], held[at + 1], held[at + 2], batch.ticket(number));
    }
    heldEnd = 0;
  }
}
