package io.ringstream.cli.kafka;

import io.ringstream.api.Code;
import io.ringstream.api.Json;
import io.ringstream.api.Receipt;
import io.ringstream.api.Refusal;
import io.ringstream.api.Token;
import io.ringstream.cli.kafka.MessageValidator.Sorted;
import io.ringstream.cli.send.Retries;
import io.ringstream.cli.terminal.Failure;
import java.time.Duration;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.function.BiFunction;

/** Takes each batch to the cluster and its dead letters to their topic, however long that takes. */
final class BatchSender {
  private static final Duration PAUSE = Duration.ofSeconds(1);

  private final BiFunction<BatchIntent, byte[], Receipt> cluster;
  private final MessageValidator validator;
  private final DeadLetters deadLetters;
  private final Totals totals;

  BatchSender(
      BiFunction<BatchIntent, byte[], Receipt> cluster,
      MessageValidator validator,
      DeadLetters deadLetters,
      Totals totals) {
    this.cluster = cluster;
    this.validator = validator;
    this.deadLetters = deadLetters;
    this.totals = totals;
  }

  Future<?> deliver(BatchIntent intent, Sorted batch) {
    var delivery =
        new FutureTask<>(
            () -> {
              totals.delivered(batch.count(), send(intent, batch));
              return intent;
            });
    Thread.startVirtualThread(delivery);
    return delivery;
  }

  /** Returns how many messages became dead letters. */
  private int send(BatchIntent intent, Sorted batch) throws InterruptedException {
    // First, so that a saved batch shows that its other messages are dead letters.
    deadLetters.post(batch.deadLetters());
    try {
      save(intent, batch);
      return batch.deadLetters().size();
    } catch (Refusal refusal) {
      Token.Limits passed = Json.MAPPER.convertValue(refusal.where(), Token.Limits.class);
      Sorted allowed = validator.within(passed).sortAll(batch.readable());
      if (allowed.deadLetters().isEmpty()) {
        throw refusal;
      }
      // The rest keeps the sequence, so it counts once even if an earlier try was saved.
      return batch.deadLetters().size() + send(intent, allowed);
    }
  }

  private void save(BatchIntent intent, Sorted batch) throws InterruptedException {
    boolean wasTooOld = Retries.isTooOld(intent.madeMillis());
    while (batch.body().length > 0 && !trySave(intent, batch)) {
      Thread.sleep(PAUSE);
    }
    if (!wasTooOld && Retries.isTooOld(intent.madeMillis())) {
      totals.gap(
          "Offsets %d to %d of a partition".formatted(intent.first(), intent.end() - 1)
              + Retries.TOO_OLD);
    }
  }

  private boolean trySave(BatchIntent intent, Sorted batch) throws InterruptedException {
    try {
      Receipt receipt = cluster.apply(intent, batch.body());
      totals.saved(receipt);
      requireAllRead(batch, receipt);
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
      throw refusal.code() == Code.INVALID_LINK ? unreadable(refusal.detail()) : refusal;
    }
  }

  /**
   * A node of 0.3.0 saves the rest of such a batch. Only this receipt tells what was left out: a
   * retry saves nothing, and is read by the rules of its own time.
   */
  private void requireAllRead(Sorted batch, Receipt receipt) throws InterruptedException {
    if (!receipt.problems().isEmpty()) {
      deadLetters.post(validator.unreadByCluster(batch.readable(), receipt));
      throw unreadable(receipt.problems().getFirst().detail() + ".");
    }
  }

  private static Failure unreadable(String why) {
    return new Failure(
        "The cluster could not read a message that this command could: %s If the mapping has changed, start the command again. If not, use the command of the cluster's version."
            .formatted(why));
  }
}
