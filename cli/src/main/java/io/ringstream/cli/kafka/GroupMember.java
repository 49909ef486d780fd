package io.ringstream.cli.kafka;

import static io.ringstream.cli.kafka.Positions.BROKER_LIMIT;

import com.google.common.base.Throwables;
import com.google.common.collect.Sets;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiFunction;
import org.apache.kafka.clients.consumer.CommitFailedException;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.NoOffsetForPartitionException;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.FencedMemberEpochException;
import org.apache.kafka.common.errors.IllegalGenerationException;
import org.apache.kafka.common.errors.RebalanceInProgressException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.StaleMemberEpochException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.errors.UnknownMemberIdException;

/**
 * This process in its consumer group. It never waits long for the cluster, so it keeps its place.
 */
final class GroupMember implements ConsumerRebalanceListener {
  private static final Duration BUSY_POLL = Duration.ofMillis(5);
  private static final Duration IDLE_POLL = Duration.ofMillis(200);
  private static final Duration SETTLING_LIMIT = Duration.ofSeconds(10);
  private static final Duration HANDOVER_LIMIT = Duration.ofSeconds(5);

  /** Kafka expires an offset by the time of its commit, as soon as no member reads its topic. */
  private static final Duration RENEW_EVERY = Duration.ofSeconds(20);

  /** After these, the next turn asks the same again, unless its poll takes the partitions away. */
  private static final List<Class<? extends KafkaException>> PASSING =
      List.of(
          RetriableException.class,
          RebalanceInProgressException.class,
          CommitFailedException.class,
          UnknownMemberIdException.class,
          StaleMemberEpochException.class,
          FencedMemberEpochException.class,
          IllegalGenerationException.class,
          NoOffsetForPartitionException.class);

  private final Consumer<byte[], byte[]> consumer;
  private final Positions positions;
  private final OffsetCommitter committer;
  private final BiFunction<TopicPartition, Checkpoint, PartitionWorker> newWorker;
  private final PartitionWorker.Delivery delivery;
  private final Set<TopicPartition> unopened = new HashSet<>();
  private final Map<TopicPartition, PartitionWorker> workers = new HashMap<>();

  /** Batches that were open when a rebalance began, and may yet come back to this member. */
  private final Map<TopicPartition, BatchIntent> handedOver = new HashMap<>();

  private long renewedNanos = System.nanoTime();
  private volatile boolean stopped;

  GroupMember(
      Consumer<byte[], byte[]> consumer,
      Positions positions,
      BiFunction<TopicPartition, Checkpoint, PartitionWorker> newWorker,
      PartitionWorker.Delivery delivery) {
    this.consumer = consumer;
    this.positions = positions;
    this.committer = new OffsetCommitter(consumer);
    this.newWorker = newWorker;
    this.delivery = delivery;
  }

  /** Runs until it is stopped. Returns the batches that it has had to leave open. */
  Map<TopicPartition, BatchIntent> consume(List<String> topics) {
    consumer.subscribe(topics, this);
    try {
      while (!stopped) {
        turn();
      }
      workers.values().forEach(PartitionWorker::renew);
      long deadlineNanos = System.nanoTime() + SETTLING_LIMIT.toNanos();
      while (!isSettled() && System.nanoTime() - deadlineNanos < 0) {
        turn();
      }
    } finally {
      onPartitionsLost(Set.copyOf(workers.keySet()));
    }
    return Map.copyOf(handedOver);
  }

  /** Any thread may call this. Open batches get a little time to finish. */
  void stop() {
    stopped = true;
  }

  @Override
  public void onPartitionsAssigned(Collection<TopicPartition> partitions) {
    consumer.pause(partitions);
    unopened.addAll(partitions);
    handedOver.keySet().retainAll(partitions);
  }

  /** Finishes the batches under way if it can, as the next owner may be long in coming. */
  @Override
  public void onPartitionsRevoked(Collection<TopicPartition> partitions) {
    var leaving = partitions.stream().map(workers::get).filter(Objects::nonNull).toList();
    long deadlineNanos = System.nanoTime() + HANDOVER_LIMIT.toNanos();
    try {
      while (leaving.stream().filter(workers::containsValue).anyMatch(PartitionWorker::isUnderWay)
          && System.nanoTime() - deadlineNanos < 0) {
        LockSupport.parkNanos(BUSY_POLL.toNanos());
        leaving.forEach(PartitionWorker::checkDelivery);
        commit(HANDOVER_LIMIT);
      }
    } catch (KafkaException failure) {
      requirePassing(failure);
    } finally {
      onPartitionsLost(partitions);
    }
  }

  @Override
  public void onPartitionsLost(Collection<TopicPartition> partitions) {
    for (TopicPartition partition : partitions) {
      unopened.remove(partition);
      PartitionWorker worker = workers.remove(partition);
      if (worker != null) {
        worker.abandon().ifPresent(intent -> handedOver.put(partition, intent));
      }
    }
  }

  void turn() {
    try {
      try {
        if (committer.takeUnsureCommit()) {
          rejoin();
        }
        fetch();
        openWorkers();
        workers.forEach(this::advance);
        commit(BROKER_LIMIT);
      } catch (OffsetOutOfRangeException gap) {
        gap.partitions().forEach(partition -> passGap(partition, gap));
        openWorkers();
      } catch (NoOffsetForPartitionException _) {
        openWorkers();
      }
    } catch (KafkaException failure) {
      requirePassing(failure);
    }
  }

  /**
   * Kafka accepts a late commit for as long as its generation lasts, even over newer ones. So this
   * member commits nothing more until it has joined as a new one.
   */
  private void rejoin() {
    Set<String> topics = Set.copyOf(consumer.subscription());
    onPartitionsLost(Set.copyOf(Sets.union(workers.keySet(), unopened)));
    consumer.unsubscribe();
    consumer.subscribe(topics, this);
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
    boolean isBusy = workers.values().stream().anyMatch(PartitionWorker::isUnderWay);
    ConsumerRecords<byte[], byte[]> records = consumer.poll(isBusy ? BUSY_POLL : IDLE_POLL);
    Map<String, String> topicIds = topicIdsAfter(records);
    for (TopicPartition partition : records.partitions()) {
      PartitionWorker worker = workers.get(partition);
      if (worker != null && worker.topicId().equals(topicIds.get(partition.topic()))) {
        records.records(partition).forEach(record -> worker.add(new Message(record)));
      } else {
        unread(partition, records.records(partition).getFirst());
      }
    }
    workers.forEach(
        (partition, worker) -> {
          String id = topicIds.get(partition.topic());
          if (id != null && !id.equals(worker.topicId())) {
            jump(partition, worker, positions.afterRecreation(partition, id));
          } else if (id != null) {
            Optional.ofNullable(records.nextOffsets().get(partition)).ifPresent(worker::fetchedTo);
          }
        });
  }

  /**
   * The consumer keeps its position in a topic that was created again, so each fetch is checked.
   */
  private Map<String, String> topicIdsAfter(ConsumerRecords<byte[], byte[]> records) {
    var topicIds = new HashMap<String, String>();
    try {
      Sets.union(records.partitions(), records.nextOffsets().keySet())
          .forEach(it -> topicIds.computeIfAbsent(it.topic(), positions::topicId));
    } catch (KafkaException failure) {
      requirePassing(failure);
    }
    return topicIds;
  }

  private void unread(TopicPartition partition, ConsumerRecord<?, ?> first) {
    consumer.seek(partition, new OffsetAndMetadata(first.offset(), first.leaderEpoch(), ""));
  }

  private void passGap(TopicPartition partition, OffsetOutOfRangeException gap) {
    PartitionWorker worker = workers.get(partition);
    if (worker != null) {
      String topicId = positions.topicId(partition.topic());
      jump(
          partition,
          worker,
          topicId.equals(worker.topicId())
              ? positions.afterGap(partition, topicId, gap)
              : positions.afterRecreation(partition, topicId));
    }
  }

  private void jump(TopicPartition partition, PartitionWorker worker, Checkpoint to) {
    consumer.seek(partition, to.toCommit());
    worker.jump(to);
  }

  private void openWorkers() {
    if (unopened.isEmpty()) {
      return;
    }
    Map<TopicPartition, OffsetAndMetadata> offsets = consumer.committed(unopened, BROKER_LIMIT);
    var topicIds = new HashMap<String, String>();
    for (TopicPartition partition : Set.copyOf(unopened)) {
      String topicId = topicIds.computeIfAbsent(partition.topic(), positions::topicId);
      Checkpoint start = positions.start(partition, topicId, offsets.get(partition));
      consumer.seek(partition, start.toCommit());
      committer.adopt(partition, offsets.get(partition));
      workers.put(partition, newWorker.apply(partition, start));
      unopened.remove(partition);
      handedOver.remove(partition);
    }
  }

  private void advance(TopicPartition partition, PartitionWorker worker) {
    worker.checkDelivery();
    worker.firstLostOffset().ifPresent(offset -> positions.reportLostEnd(partition, offset));
    worker.resumeInherited(() -> knownPosition(partition));
    if (!stopped) {
      worker.propose();
    }
  }

  /** It is -1 while the partition has no leader, which must not hold up the others. */
  private long knownPosition(TopicPartition partition) {
    try {
      return consumer.position(partition, Duration.ZERO);
    } catch (TimeoutException unknown) {
      return -1;
    }
  }

  private void commit(Duration limit) {
    if (System.nanoTime() - renewedNanos >= RENEW_EVERY.toNanos()) {
      renewedNanos = System.nanoTime();
      workers.values().forEach(PartitionWorker::renew);
    }
    var offsets = new HashMap<TopicPartition, OffsetAndMetadata>();
    workers.forEach(
        (partition, worker) ->
            worker.toCommit().ifPresent(to -> offsets.put(partition, to.toCommit())));
    if (offsets.isEmpty()) {
      return;
    }
    Set<TopicPartition> overtaken = committer.commit(offsets, limit);
    if (overtaken.isEmpty()) {
      workers.values().forEach(worker -> worker.committed(delivery));
    } else {
      // They are opened again at the group's offsets, unless the next poll takes them away.
      onPartitionsLost(overtaken);
      handedOver.keySet().removeAll(overtaken);
      unopened.addAll(overtaken);
    }
  }

  private boolean isSettled() {
    return unopened.isEmpty()
        && handedOver.isEmpty()
        && workers.values().stream().allMatch(PartitionWorker::isSettled);
  }

  private static void requirePassing(KafkaException failure) {
    if (Throwables.getCausalChain(failure).stream()
        .noneMatch(cause -> PASSING.stream().anyMatch(type -> type.isInstance(cause)))) {
      throw failure;
    }
  }
}
