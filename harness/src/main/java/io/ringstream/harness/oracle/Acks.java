package io.ringstream.harness.oracle;

import static io.ringstream.harness.oracle.Promise.BATCHES_ARE_ACKNOWLEDGED;
import static io.ringstream.harness.oracle.Promise.RETRIES_COUNT_ONCE;
import static io.ringstream.harness.oracle.Promise.SEEN_WATERMARKS_ARE_CLOSED;

import io.ringstream.harness.history.Exchange;
import io.ringstream.harness.history.History.Sending;
import io.ringstream.harness.http.Client.Receipt;
import io.ringstream.harness.workload.Workload;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/** The watermark of each batch, as the cluster gave it. */
final class Acks {
  private static final long NONE = -1;
  private static final long NEVER = Long.MAX_VALUE;
  private static final int WINDOW = 64;

  private final Workload workload;
  private final List<Sending> sendings;
  private final Verdict verdict;
  private final long[] watermarks;

  /** When each batch was first sent without then getting a 429: it cannot be older than that. */
  private final long[] bornNanos;

  Acks(Workload workload, List<Sending> sendings, SeenWatermarks seen, Verdict verdict) {
    this.workload = workload;
    this.sendings = sendings;
    this.verdict = verdict;
    this.watermarks = new long[workload.batches()];
    this.bornNanos = new long[workload.batches()];
    Arrays.fill(watermarks, NONE);
    Arrays.fill(bornNanos, NEVER);
    for (Sending sending : sendings) {
      sending.exchanges().forEach(exchange -> read(sending, exchange, seen));
    }
  }

  long watermark(int batch) {
    return watermarks[batch];
  }

  int[] batchesByWatermark() {
    return IntStream.range(0, watermarks.length)
        .filter(batch -> watermarks[batch] != NONE)
        .boxed()
        .sorted(Comparator.comparingLong(this::watermark))
        .mapToInt(Integer::intValue)
        .toArray();
  }

  /** To be called once {@code seen} holds the whole history. */
  void check(SeenWatermarks seen) {
    for (Sending sending : sendings) {
      int batch = sending.batch();
      Exchange last = sending.exchanges().getLast();
      if (!sending.repeat()) {
        boolean acknowledged = watermarks[batch] != NONE;
        verdict.require(acknowledged, BATCHES_ARE_ACKNOWLEDGED, "batch", batch, "ended:", last);
        long floor = seen.highestBefore(bornNanos[batch]);
        boolean isNew = !acknowledged || watermarks[batch] > floor;
        verdict.require(isNew, SEEN_WATERMARKS_ARE_CLOSED, "batch", batch, "after", floor, last);
      }
    }
  }

  private void read(Sending sending, Exchange exchange, SeenWatermarks seen) {
    int batch = sending.batch();
    if (exchange.reply().status() != 429) {
      bornNanos[batch] = Math.min(bornNanos[batch], exchange.sentNanos());
    }
    boolean tooOld = exchange.reply().status() == 409 && hadLeftWindow(sending, exchange);
    new Replies(verdict)
        .read(exchange, Receipt.class, "batch " + batch, tooOld)
        .ifPresent(
            receipt -> {
              seen.add(exchange, receipt.watermark());
              accept(batch, receipt, exchange);
            });
  }

  private void accept(int batch, Receipt receipt, Exchange exchange) {
    if (watermarks[batch] == NONE) {
      watermarks[batch] = receipt.watermark();
    }
    long first = watermarks[batch];
    boolean whole = receipt.links() == workload.linksPerBatch();
    verdict.require(whole, BATCHES_ARE_ACKNOWLEDGED, "batch", batch, exchange);
    verdict.require(
        receipt.watermark() == first, RETRIES_COUNT_ONCE, "batch", batch, "had", first, exchange);
  }

  private boolean hadLeftWindow(Sending sending, Exchange exchange) {
    int producer = workload.producer(sending.batch());
    return sendings.stream()
        .anyMatch(
            other ->
                other.sequence() >= sending.sequence() + WINDOW
                    && other.exchanges().getFirst().sentNanos() < exchange.receivedNanos()
                    && workload.producer(other.batch()) == producer);
  }
}
