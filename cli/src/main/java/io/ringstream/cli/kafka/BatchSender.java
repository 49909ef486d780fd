package io.ringstream.cli.kafka;

import io.ringstream.api.Code;
import io.ringstream.api.Receipt;
import io.ringstream.api.Refusal;
import io.ringstream.cli.kafka.MessageValidator.Sorted;
import io.ringstream.client.BodyOptions;
import io.ringstream.client.Ringstream;
import java.time.Duration;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;

/** Takes each batch to the cluster and its dead letters to their topic, however long that takes. */
final class BatchSender {
  private static final Duration PAUSE = Duration.ofSeconds(1);

  private final Ringstream cluster;
  private final BodyOptions options;
  private final DeadLetters deadLetters;
  private final Totals totals;

  BatchSender(Ringstream cluster, BodyOptions options, DeadLetters deadLetters, Totals totals) {
    this.cluster = cluster;
    this.options = options;
    this.deadLetters = deadLetters;
    this.totals = totals;
  }

  Future<?> deliver(BatchIntent intent, Sorted batch) {
    var delivery =
        new FutureTask<>(
            () -> {
              // First, so that a saved batch shows that its other messages are dead letters.
              deadLetters.post(batch.deadLetters());
              save(intent, batch.body());
              totals.delivered(batch.count(), batch.deadLetters().size());
              return intent;
            });
    Thread.startVirtualThread(delivery);
    return delivery;
  }

  private void save(BatchIntent intent, byte[] body) throws InterruptedException {
    while (body.length > 0 && !trySave(intent, body)) {
      Thread.sleep(PAUSE);
    }
  }

  private boolean trySave(BatchIntent intent, byte[] body) {
    try {
      Receipt receipt = cluster.save(intent.producer(), intent.sequence(), body, options);
      totals.saved(receipt);
      return true;
    } catch (Refusal refusal) {
      if (refusal.code().isTemporary()) {
        totals.heldUp(refusal);
        return false;
      }
      // The same offsets were saved, by an owner with other options or before a compaction.
      if (refusal.code() == Code.SEQUENCE_REUSED) {
        if (intent.token().equals(Checkpoint.UNKNOWN)) {
          totals.gap(
              "An earlier version saved offsets %d to %d of a partition with other options, and may have ended before it wrote their dead letters. Check those messages."
                  .formatted(intent.first(), intent.end() - 1));
        }
        return true;
      }
      throw refusal;
    }
  }
}
