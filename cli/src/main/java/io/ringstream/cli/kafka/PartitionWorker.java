package io.ringstream.cli.kafka;

import io.ringstream.cli.kafka.MessageValidator.Sorted;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.Future;
import java.util.function.LongSupplier;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.jspecify.annotations.Nullable;

/** One partition, for as long as this process has it. It has one batch under way at most. */
final class PartitionWorker {
  static final int BATCH_BYTES = 1 << 20;

  private final String producer;
  private final String token;
  private final MessageValidator validator;
  private final List<Message> waiting = new ArrayList<>();
  private long waitingBytes;
  private long nextSequence;

  /** Messages that are readable only alone must not each cost a look at all that wait. */
  private int maxCount = BATCH_BYTES;

  /** Where the consumer reads next. It may be past the last message, as after a transaction. */
  private @Nullable OffsetAndMetadata fetchedTo;

  private State state;

  /** What Kafka holds, or must hold before the worker goes on if {@code isCommitDue}. */
  private Checkpoint checkpoint;

  private boolean isCommitDue = true;
  private @Nullable BatchIntent openInKafka;

  /** Where reading goes on after a gap, once the messages from before it are delivered. */
  private @Nullable Checkpoint afterGap;

  interface Delivery {
    Future<?> start(BatchIntent intent, Sorted batch);
  }

  private sealed interface State {}

  private record Idle() implements State {}

  /** An earlier owner may have sent this batch, whose messages are being fetched again. */
  private record Inherited(BatchIntent intent) implements State {}

  /** Nothing is sent until Kafka holds the intent. */
  private record Proposed(BatchIntent intent, Sorted batch, Checkpoint after) implements State {}

  private record Sending(Future<?> delivery, Checkpoint after) implements State {}

  /**
   * @param producer a name that was never used, so that no history of the offsets can make a new
   *     batch look like an old one
   * @param token see {@link BatchIntent#token}
   */
  PartitionWorker(String producer, String token, MessageValidator validator, Checkpoint start) {
    this.producer = producer;
    this.token = token;
    this.validator = validator;
    this.checkpoint = start;
    this.state = start.intent() == null ? new Idle() : new Inherited(start.intent());
  }

  /** The id of the topic that further messages must come from. */
  String topicId() {
    return (afterGap == null ? checkpoint : afterGap).topicId();
  }

  void add(Message message) {
    waiting.add(message);
    waitingBytes += message.heldBytes();
  }

  /** All messages before that offset have been added. */
  void fetchedTo(OffsetAndMetadata next) {
    fetchedTo = next;
  }

  boolean wantsMessages() {
    return afterGap == null
        && (waitingBytes < BATCH_BYTES
            || (state instanceof Inherited(var intent) && !hasAllOf(intent)));
  }

  /** Whether no batch is open, and Kafka's offset says all that this worker has done. */
  boolean isSettled() {
    return state instanceof Idle && !isCommitDue;
  }

  /** Whether there is work that needs no more messages. */
  boolean isUnderWay() {
    return isCommitDue || state instanceof Sending;
  }

  void renew() {
    isCommitDue = true;
  }

  /** The consumer has been moved, because Kafka no longer has what came next. */
  void jump(Checkpoint to) {
    fetchedTo = null;
    // The rest of an inherited batch may lie after the gap, and must keep its sequence.
    if (!(state instanceof Inherited(var intent)
        && to.topicId().equals(checkpoint.topicId())
        && to.offset() > intent.first()
        && to.offset() < intent.end()
        && (waiting.isEmpty() || to.offset() > waiting.getLast().offset()))) {
      afterGap = to;
    }
  }

  /** Notes the end of a delivery, and throws its failure. */
  void checkDelivery() {
    if (state instanceof Sending(var delivery, var after) && delivery.isDone()) {
      if (delivery.state() == Future.State.FAILED) {
        throw delivery.exceptionNow() instanceof RuntimeException failure
            ? failure
            : new IllegalStateException(delivery.exceptionNow());
      }
      moveTo(after, new Idle());
    }
  }

  /** Where other messages have taken the offsets of the inherited batch, if they have. */
  OptionalLong firstLostOffset() {
    if (!(state instanceof Inherited(BatchIntent intent)) || !hasAllOf(intent)) {
      return OptionalLong.empty();
    }
    return waiting.stream()
        .filter(it -> it.offset() < intent.end() && !intent.covers(it))
        .mapToLong(Message::offset)
        .findFirst();
  }

  /**
   * Cuts an inherited batch again, once all that is left of it is here.
   *
   * @param position the offset that the consumer reads next; in a compacted topic, only this shows
   *     that no more of the batch is coming
   */
  void resumeInherited(LongSupplier position) {
    if (state instanceof Inherited(BatchIntent intent)
        && (afterGap != null || hasAllOf(intent) || position.getAsLong() >= intent.end())) {
      List<Message> same = waiting.stream().takeWhile(intent::covers).toList();
      if (same.isEmpty()) {
        moveTo(
            new Checkpoint(intent.first(), checkpoint.epoch(), checkpoint.topicId(), null),
            new Idle());
      } else {
        moveTo(checkpoint, take(intent, validator.sortAll(same)));
      }
    }
  }

  /** Makes the next batch, if one is due. */
  void propose() {
    if (state instanceof Idle && !waiting.isEmpty()) {
      int offered = countThatFits();
      Sorted batch = validator.sortSome(waiting.subList(0, offered));
      maxCount = Math.min(BATCH_BYTES, 2 * (batch.count() < offered ? batch.count() : maxCount));
      Message first = waiting.getFirst();
      Message last = waiting.get(batch.count() - 1);
      int lastEpoch = last.record().leaderEpoch().orElse(BatchIntent.ANY_EPOCH);
      var intent =
          new BatchIntent(
              producer,
              nextSequence++,
              first.offset(),
              last.offset() + 1,
              lastEpoch,
              token,
              System.currentTimeMillis());
      moveTo(
          new Checkpoint(
              first.offset(), first.record().leaderEpoch(), checkpoint.topicId(), intent),
          take(intent, batch));
    } else if (state instanceof Idle && afterGap != null) {
      moveTo(afterGap, state);
      afterGap = null;
    } else if (state instanceof Idle
        && fetchedTo != null
        && fetchedTo.offset() > checkpoint.offset()) {
      moveTo(
          new Checkpoint(fetchedTo.offset(), fetchedTo.leaderEpoch(), checkpoint.topicId(), null),
          state);
    }
  }

  /** What Kafka must hold before this worker can go on. */
  Optional<Checkpoint> toCommit() {
    return isCommitDue ? Optional.of(checkpoint) : Optional.empty();
  }

  void committed(Delivery delivery) {
    isCommitDue = false;
    openInKafka = checkpoint.intent();
    if (state instanceof Proposed(var intent, var batch, var after)) {
      state = new Sending(delivery.start(intent, batch), after);
    }
  }

  /** Returns the batch that is open, if any. The next owner finds it, and sends it again. */
  Optional<BatchIntent> abandon() {
    if (state instanceof Sending(var delivery, _)) {
      delivery.cancel(true);
    }
    return Optional.ofNullable(checkpoint.intent() == null ? openInKafka : checkpoint.intent());
  }

  private void moveTo(Checkpoint next, State then) {
    checkpoint = next;
    isCommitDue = true;
    state = then;
  }

  private Proposed take(BatchIntent intent, Sorted batch) {
    List<Message> taken = waiting.subList(0, batch.count());
    Message last = taken.getLast();
    waitingBytes -= taken.stream().mapToLong(Message::heldBytes).sum();
    taken.clear();
    var after =
        new Checkpoint(last.offset() + 1, last.record().leaderEpoch(), checkpoint.topicId(), null);
    return new Proposed(intent, batch, after);
  }

  private boolean hasAllOf(BatchIntent intent) {
    return !waiting.isEmpty()
        && (waiting.getLast().offset() + 1 >= intent.end() || !intent.covers(waiting.getLast()));
  }

  private int countThatFits() {
    int count = 1;
    long bytes = waiting.getFirst().heldBytes();
    for (;
        count < Math.min(maxCount, waiting.size())
            && bytes + waiting.get(count).heldBytes() <= BATCH_BYTES;
        count++) {
      bytes += waiting.get(count).heldBytes();
    }
    return count;
  }
}
