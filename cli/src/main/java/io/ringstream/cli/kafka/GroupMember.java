package io.ringstream.cli.kafka;

import java.security.SecureRandom;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.apache.kafka.clients.consumer.CommitFailedException;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RebalanceInProgressException;
import org.apache.kafka.common.errors.RetriableException;

/** This process in its consumer group. It never waits for the cluster, so it keeps its place. */
final class GroupMember implements ConsumerRebalanceListener {
  private static final Duration BUSY_POLL = Duration.ofMillis(5);
  private static final Duration IDLE_POLL = Duration.ofMillis(200);
  private static final Duration BROKER_LIMIT = Duration.ofSeconds(10);
  private static final Duration SETTLING_LIMIT = Duration.ofSeconds(10);

  private final Consumer<byte[], byte[]> consumer;
  private final MessageValidator validator;
  private final BatchSender batchSender;
  private final SecureRandom random = new SecureRandom();
  private final Set<TopicPartition> unopened = new HashSet<>();
  private final Map<TopicPartition, PartitionWorker> workers = new HashMap<>();
  private volatile boolean stopped;

  GroupMember(
      Consumer<byte[], byte[]> consumer, MessageValidator validator, BatchSender batchSender) {
    this.consumer = consumer;
    this.validator = validator;
    this.batchSender = batchSender;
  }

  void consume(List<String> topics) {
    consumer.subscribe(topics, this);
    while (!stopped) {
      turn();
    }
    long deadlineNanos = System.nanoTime() + SETTLING_LIMIT.toNanos();
    while (!isSettled() && System.nanoTime() - deadlineNanos < 0) {
      turn();
    }
  }

  /** Any thread may call this. Batches under way get a little time to finish. */
  void stop() {
    stopped = true;
  }

  @Override
  public void onPartitionsAssigned(Collection<TopicPartition> partitions) {
    consumer.pause(partitions);
    unopened.addAll(partitions);
  }

  @Override
  public void onPartitionsRevoked(Collection<TopicPartition> partitions) {
    for (TopicPartition partition : partitions) {
      unopened.remove(partition);
      Optional.ofNullable(workers.remove(partition)).ifPresent(PartitionWorker::abandon);
    }
  }

  private void turn() {
    try {
      fetch();
      openWorkers();
      workers.forEach(this::advance);
      commit();
    } catch (RetriableException | RebalanceInProgressException | CommitFailedException _) {
      // The next turn asks the same again, unless its poll takes the partitions away.
    }
  }

  private void fetch() {
    workers.forEach(
        (partition, worker) -> {
          if (worker.wantsMessages()) {
            consumer.resume(Set.of(partition));
          } else {
            consumer.pause(Set.of(partition));
          }
        });
    var records = consumer.poll(isSettled() ? IDLE_POLL : BUSY_POLL);
    workers.forEach(
        (partition, worker) ->
            records.records(partition).forEach(record -> worker.add(new Message(record))));
  }

  private void openWorkers() {
    if (unopened.isEmpty()) {
      return;
    }
    Map<TopicPartition, OffsetAndMetadata> offsets = consumer.committed(unopened, BROKER_LIMIT);
    for (TopicPartition partition : unopened) {
      Optional<OffsetAndMetadata> committed = Optional.ofNullable(offsets.get(partition));
      committed.ifPresent(offset -> consumer.seek(partition, offset));
      String producer = "kafka-" + HexFormat.of().toHexDigits(random.nextLong());
      workers.put(
          partition, new PartitionWorker(producer, validator, committed.flatMap(BatchIntent::in)));
    }
    unopened.clear();
  }

  private void advance(TopicPartition partition, PartitionWorker worker) {
    worker.checkDelivery();
    if (!stopped) {
      worker.propose(() -> consumer.position(partition, BROKER_LIMIT));
    }
  }

  private void commit() {
    var offsets = new HashMap<TopicPartition, OffsetAndMetadata>();
    workers.forEach(
        (partition, worker) -> worker.toCommit().ifPresent(to -> offsets.put(partition, to)));
    if (!offsets.isEmpty()) {
      consumer.commitSync(offsets, BROKER_LIMIT);
      workers.values().forEach(worker -> worker.committed(batchSender::deliver));
    }
  }

  private boolean isSettled() {
    return workers.values().stream().allMatch(PartitionWorker::isSettled);
  }
}
