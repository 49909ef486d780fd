package io.ringstream.cli.kafka;

import io.ringstream.cli.kafka.MessageValidator.Sorted;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Future;
import java.util.function.BiFunction;
import java.util.function.LongSupplier;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;

/** One partition, for as long as this process has it. It has one batch under way at most. */
final class PartitionWorker {
  static final int BATCH_BYTES = 1 << 20;

  private final String producer;
  private final MessageValidator validator;
  private final List<Message> waiting = new ArrayList<>();
  private long waitingBytes;
  private long nextSequence;
  private State state;

  private sealed interface State {}

  private record Idle() implements State {}

  /** An earlier owner may have sent this batch, whose messages are being fetched again. */
  private record Inherited(BatchIntent intent) implements State {}

  /** Nothing is sent until Kafka holds the intent. */
  private record Proposed(BatchIntent intent, Sorted batch) implements State {}

  private record Sending(BatchIntent intent, Future<?> delivery) implements State {}

  private record Delivered(long end) implements State {}

  /**
   * @param producer a name that was never used, so that no history of the offsets can make a new
   *     batch look like an old one
   */
  PartitionWorker(String producer, MessageValidator validator, Optional<BatchIntent> inherited) {
    this.producer = producer;
    this.validator = validator;
    this.state = inherited.<State>map(Inherited::new).orElseGet(Idle::new);
  }

  void add(Message message) {
    waiting.add(message);
    waitingBytes += message.heldBytes();
  }

  boolean wantsMessages() {
    return waitingBytes < BATCH_BYTES || (state instanceof Inherited(var intent) && !has(intent));
  }

  /** Whether Kafka's offset says all that this lane has done. */
  boolean isSettled() {
    return state instanceof Idle || state instanceof Inherited;
  }

  /** Notes the end of a delivery, and throws its failure. */
  void checkDelivery() {
    if (state instanceof Sending(var intent, var delivery) && delivery.isDone()) {
      if (delivery.state() == Future.State.FAILED) {
        throw delivery.exceptionNow() instanceof RuntimeException failure
            ? failure
            : new IllegalStateException(delivery.exceptionNow());
      }
      state = new Delivered(intent.end());
    }
  }

  /**
   * Makes the next batch, if one is due.
   *
   * @param position the offset that the consumer reads next; in a compacted topic, only this shows
   *     that no more of an inherited batch is coming
   */
  void propose(LongSupplier position) {
    switch (state) {
      case Inherited(BatchIntent intent) when position.getAsLong() >= intent.end() -> {
        var same = waiting.stream().filter(message -> message.offset() < intent.end()).toList();
        propose(intent, validator.sortAll(same));
      }
      case Idle _, Delivered _ when !waiting.isEmpty() -> {
        Sorted batch = validator.sortSome(waiting.subList(0, countThatFits()));
        long end = waiting.get(batch.count() - 1).offset() + 1;
        propose(new BatchIntent(producer, nextSequence++, waiting.getFirst().offset(), end), batch);
      }
      case Idle _, Inherited _, Proposed _, Sending _, Delivered _ -> {}
    }
  }

  /** What Kafka must hold before this lane can go on. */
  Optional<OffsetAndMetadata> toCommit() {
    return switch (state) {
      case Proposed(BatchIntent intent, _) -> Optional.of(intent.toCommit());
      case Delivered(long end) -> Optional.of(new OffsetAndMetadata(end));
      case Idle _, Inherited _, Sending _ -> Optional.empty();
    };
  }

  void committed(BiFunction<BatchIntent, Sorted, Future<?>> deliver) {
    state =
        switch (state) {
          case Proposed(var intent, var batch) -> new Sending(intent, deliver.apply(intent, batch));
          case Delivered _ -> new Idle();
          case Idle _, Inherited _, Sending _ -> state;
        };
  }

  /** The next owner finds the intent, and sends the batch again. */
  void abandon() {
    if (state instanceof Sending(_, var delivery)) {
      delivery.cancel(true);
    }
  }

  private void propose(BatchIntent intent, Sorted batch) {
    List<Message> taken = waiting.subList(0, batch.count());
    waitingBytes -= taken.stream().mapToLong(Message::heldBytes).sum();
    taken.clear();
    state = new Proposed(intent, batch);
  }

  private boolean has(BatchIntent intent) {
    return waiting.getLast().offset() + 1 >= intent.end();
  }

  private int countThatFits() {
    int count = 1;
    long bytes = waiting.getFirst().heldBytes();
    for (;
        count < waiting.size() && bytes + waiting.get(count).heldBytes() <= BATCH_BYTES;
        count++) {
      bytes += waiting.get(count).heldBytes();
    }
    return count;
  }
}
