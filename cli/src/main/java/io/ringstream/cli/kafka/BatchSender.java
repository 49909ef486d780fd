package io.ringstream.cli.kafka;

import io.ringstream.api.Code;
import io.ringstream.api.Receipt;
import io.ringstream.api.Refusal;
import io.ringstream.api.SenderFact;
import io.ringstream.api.Token;
import io.ringstream.cli.kafka.MessageValidator.Sorted;
import io.ringstream.cli.send.Retries;
import io.ringstream.cli.terminal.Failure;
import java.time.Duration;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;

/** Takes each batch to the cluster and its dead letters to their topic, however long that takes. */
final class BatchSender {
  static final Duration PAUSE = Duration.ofSeconds(1);

  private final BiFunction<BatchIntent, byte[], Receipt> cluster;
  private final DryRuns dryRuns;
  private final MessageValidator validator;
  private final BooleanSupplier hasSameMapping;
  private final DeadLetters deadLetters;
  private final Totals totals;

  BatchSender(
      BiFunction<BatchIntent, byte[], Receipt> cluster,
      DryRuns dryRuns,
      MessageValidator validator,
      BooleanSupplier hasSameMapping,
      DeadLetters deadLetters,
      Totals totals) {
    this.cluster = cluster;
    this.dryRuns = dryRuns;
    this.validator = validator;
    this.hasSameMapping = hasSameMapping;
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
    int dead = 0;
    Sorted rest = batch;
    while (true) {
      // First, so that a saved batch shows that its other messages are dead letters.
      deadLetters.post(rest.deadLetters());
      dead += rest.deadLetters().size();
      try {
        save(intent, rest);
        return dead;
      } catch (Refusal refusal) {
        // The rest keeps the sequence, so it counts once even if an earlier try was saved.
        rest =
            refusal.code() == Code.INVALID_LINK
                ? withoutUnreadable(rest, refusal)
                : withinLimits(rest, refusal);
      }
    }
  }

  /**
   * By the same mapping, the cluster finds more faults only with the token's facts, or in a name
   * that is too long once its realm is named.
   */
  private Sorted withoutUnreadable(Sorted batch, Refusal refusal) {
    if (!(refusal.where().get("line") instanceof Number line) || !hasSameMapping.getAsBoolean()) {
      throw unreadable(refusal.detail());
    }
    Sorted sorted = validator.asking(dryRuns::unreadable).sortAll(batch.readable());
    if (!sorted.deadLetters().isEmpty()) {
      return sorted;
    }
    return validator
        .withoutLine(
            batch.readable(),
            line.intValue(),
            "The cluster refused its batch for it. " + refusal.detail())
        .orElseThrow(() -> unreadable(refusal.detail()));
  }

  private Sorted withinLimits(Sorted batch, Refusal refusal) {
    Token.Limits passed = DryRuns.limitIn(refusal);
    Sorted allowed =
        validator
            .within(passed)
            .asking(body -> dryRuns.beyond(passed, body))
            .sortAll(batch.readable());
    if (allowed.deadLetters().isEmpty()) {
      throw refusal;
    }
    return allowed;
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
      totals.saved(cluster.apply(intent, batch.body()));
      return true;
    } catch (Refusal refusal) {
      if (refusal.code().isTemporary() || SenderFact.missingIn(refusal).isPresent()) {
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

  private static Failure unreadable(String why) {
    return new Failure(
        "The cluster could not read a message that this command could: %s If the mapping has changed, start the command again. If not, use the command of the cluster's version."
            .formatted(why));
  }
}
