package io.ringstream.forest.bulk;

/**
 * Begins a round. It takes the task's edges in batches, drops those that close a cycle within their
 * batch, and offers each vertex its edge of lowest rank. The edges wait here for their new ends.
 */
final class OfferTask extends PartitionTask {
  // A vertex's best edge so far: the other end's number plus one, the link, and its rank.
  private static final int OTHER = 0;
  private static final int LINK = 1;
  private static final int RANK = 2;

  private final VertexBatch batch = new VertexBatch(context, context.spec.offersPerBatch());
  private final DisjointSets sets = new DisjointSets(context, context.spec.offersPerBatch());
  private final RecordSender offers = context.newSender(Channel.OFFERS);
  private final RecordSender waiting = context.newSender(Channel.WAITING_EDGES);
  private final int round;
  private int nextToOffer;

  OfferTask(TaskContext context, int round) {
    super(context);
    this.round = round;
  }

  @Override
  void prefetch(long[] records, int from, int to) {
    batch.prefetch(records, from + 1, to, Channel.EDGES.width);
    batch.prefetch(records, from + 4, to, Channel.EDGES.width);
  }

  @Override
  boolean advance() {
    if (!hasStreamed() || batch.room() < 2) {
      endSlice();
      return sendSomeOffers() || hasStreamed();
    }
    int a = batch.add(streamed(0), streamed(1));
    int b = batch.add(streamed(3), streamed(4));
    long link = streamed(2);
    advanceStream();
    if (sets.join(a, b)) {
      waiting.send(context.task, batch.ticket(a), link, batch.ticket(b));
      long rank = LinkEnd.rank(link, round);
      consider(a, link, b, rank);
      consider(b, LinkEnd.opposite(link), a, rank);
    }
    return true;
  }

  private void consider(int vertex, long link, int other, long rank) {
    if (batch.get(vertex, OTHER) == 0 || rank < batch.get(vertex, RANK)) {
      batch.set(vertex, OTHER, other + 1L);
      batch.set(vertex, LINK, link);
      batch.set(vertex, RANK, rank);
    }
  }

  /** Returns whether more of the batch is left. */
  private boolean sendSomeOffers() {
    int end = Math.min(batch.size(), nextToOffer + RECORDS_PER_SLICE);
    for (int vertex = nextToOffer; vertex < end; vertex++) {
      int other = (int) batch.get(vertex, OTHER) - 1;
      long low = batch.low(vertex);
      offers.send(
          context.home(low),
          low,
          batch.high(vertex),
          batch.get(vertex, LINK),
          batch.ticket(vertex),
          batch.low(other),
          batch.high(other));
    }
    nextToOffer = end < batch.size() ? end : 0;
    if (nextToOffer == 0) {
      sets.clear(batch.size());
      batch.startNextBatch();
    }
    return nextToOffer > 0;
  }
}
