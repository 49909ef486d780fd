package io.ringstream.cli.kafka;

import io.ringstream.cli.terminal.Failure;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.LogTruncationException;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetAndTimestamp;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Decides where to read a partition from, and reports the messages that Kafka no longer has.
 * Kafka's client would jump to another offset without a word, so its own reset is turned off.
 */
final class Positions {
  static final Duration BROKER_LIMIT = Duration.ofSeconds(10);
  private static final Duration OFFSETS_KEPT = Duration.ofDays(7);
  private static final Duration COUNT_EVERY = Duration.ofHours(1);
  private static final Duration COUNT_RETRY = Duration.ofSeconds(20);
  private static final String BY_DURATION = "by_duration:";

  private final Consumer<?, ?> consumer;
  private final UnaryOperator<String> topicIds;
  private final String reset;
  private final SeenOffsets seen;
  private final Totals totals;
  private long nextCountNanos = System.nanoTime();

  /**
   * @param topicIds asks Kafka for the id that a topic of some name has now
   * @param reset the user's {@code auto.offset.reset}, if any, for a partition that has no offset
   *     yet
   */
  Positions(
      Consumer<?, ?> consumer,
      UnaryOperator<String> topicIds,
      String reset,
      SeenOffsets seen,
      Totals totals) {
    this.consumer = consumer;
    this.topicIds = topicIds;
    this.reset = reset;
    this.seen = seen;
    this.totals = totals;
  }

  String topicId(String topic) {
    return topicIds.apply(topic);
  }

  /** Where a partition's new owner begins, in the topic that has {@code topicId} now. */
  Checkpoint start(
      TopicPartition partition, String topicId, @Nullable OffsetAndMetadata committed) {
    if (committed == null) {
      requireNotForgotten(partition.topic(), topicId);
      long first =
          firstOffset(partition, topicId); // It refuses if the group may have read this topic.
      // Kafka deletes a group's offsets with their topic.
      return seen.hadAnotherTopic(partition, topicId)
          ? afterRecreation(partition, topicId)
          : Checkpoint.at(first, topicId);
    }
    String then = Checkpoint.topicIdIn(committed);
    if (!ownPart(then).equals(ownPart(topicId)) && isOfAnotherCluster(then, topicId)) {
      throw new Failure(
          "The group's offset for %s, %d, was copied from another Kafka cluster, where offsets may mean other messages. Check it, and set it with kafka-consumer-groups."
              .formatted(name(partition), committed.offset()));
    }
    Checkpoint left = Checkpoint.in(committed);
    return ownPart(left.topicId()).equals(ownPart(topicId))
            || left.topicId().equals(Checkpoint.UNKNOWN)
        ? left.withTopicId(topicId)
        : afterRecreation(partition, topicId);
  }

  /** Counts the topics' partitions now and then, to know those that are added later. */
  void countPartitions() {
    if (System.nanoTime() - nextCountNanos < 0) {
      return;
    }
    try {
      for (String topic : consumer.subscription()) {
        String topicId = topicId(topic);
        int count = consumer.partitionsFor(topic, BROKER_LIMIT).size();
        seen.writeCount(topicId, count, System.currentTimeMillis());
      }
      nextCountNanos = System.nanoTime() + COUNT_EVERY.toNanos();
    } catch (KafkaException _) {
      nextCountNanos = System.nanoTime() + COUNT_RETRY.toNanos();
    }
  }

  void committed(TopicPartition partition, Checkpoint checkpoint) {
    seen.write(partition, checkpoint);
  }

  Checkpoint afterRecreation(TopicPartition partition, String topicId) {
    long beginning = beginning(partition);
    totals.gap(
        "%s was deleted and created again. Its old messages that had not been read are lost. Reading the new ones from offset %d."
            .formatted(name(partition), beginning));
    return Checkpoint.at(beginning, topicId);
  }

  /** Where to go on, now that the partition has no message at the consumer's position. */
  Checkpoint afterGap(TopicPartition partition, String topicId, OffsetOutOfRangeException gap) {
    long position = gap.offsetOutOfRangePartitions().getOrDefault(partition, 0L);
    OffsetAndMetadata fork =
        gap instanceof LogTruncationException cut ? cut.divergentOffsets().get(partition) : null;
    if (fork != null) {
      totals.gap(
          "Kafka has lost the end of %s, from offset %d on. Those messages that had not been read are lost. Reading the new ones from there."
              .formatted(name(partition), fork.offset()));
      return new Checkpoint(fork.offset(), fork.leaderEpoch(), topicId, null);
    }
    long beginning = beginning(partition);
    if (position >= beginning) {
      throw new Failure(
          "The group's offset for %s is %d, and Kafka's log ends before it. Nobody can tell which messages are new: set the offset with kafka-consumer-groups."
              .formatted(name(partition), position));
    }
    totals.gap(
        "Kafka deleted offsets %d to %d of %s before they were saved, so any links that they had are lost. Give the topic a longer retention."
            .formatted(position, beginning - 1, name(partition)));
    return Checkpoint.at(beginning, topicId);
  }

  static String name(TopicPartition partition) {
    return partition.topic() + "/" + partition.partition();
  }

  private static String ownPart(String topicId) {
    return topicId.substring(topicId.lastIndexOf('/') + 1);
  }

  private static boolean isOfAnotherCluster(String then, String now) {
    return then.contains("/")
        && now.contains("/")
        && !now.startsWith(then.substring(0, then.lastIndexOf('/') + 1));
  }

  /** A partition without an offset is new, unless one that had an offset has none either. */
  private void requireNotForgotten(String topic, String topicId) {
    Map<TopicPartition, String> had = seen.read(topic, topicId);
    Map<TopicPartition, OffsetAndMetadata> kept =
        had.isEmpty() ? Map.of() : consumer.committed(had.keySet(), BROKER_LIMIT);
    had.forEach(
        (partition, offset) -> {
          if (kept.get(partition) == null) {
            throw new Failure(
                "Kafka has forgotten the group's offset for %s, which was %s when this machine last had it. Set the topic's offsets with kafka-consumer-groups; or delete %s to begin anew, which may repeat or skip messages."
                    .formatted(name(partition), offset, seen.folderOf(topicId)));
          }
        });
  }

  private long firstOffset(TopicPartition partition, String topicId) {
    if (reset.startsWith(BY_DURATION)) {
      long since =
          System.currentTimeMillis()
              - Duration.parse(reset.substring(BY_DURATION.length())).toMillis();
      long end = end(partition);
      var found = consumer.offsetsForTimes(Map.of(partition, Math.max(0, since)), BROKER_LIMIT);
      return Optional.ofNullable(found.get(partition)).map(OffsetAndTimestamp::offset).orElse(end);
    }
    return switch (reset) {
      case "" -> isYoung(partition, topicId) ? beginning(partition) : beginningUnlessOld(partition);
      case "earliest" -> beginning(partition);
      case "latest" -> end(partition);
      default ->
          throw new Failure(
              "The group has no offset for %s, and auto.offset.reset is %s."
                  .formatted(name(partition), reset));
    };
  }

  /** Kafka cannot have forgotten the offset of a partition that was added within the week. */
  private boolean isYoung(TopicPartition partition, String topicId) {
    long ageMillis = System.currentTimeMillis() - seen.lastLackedMillis(partition, topicId);
    return ageMillis >= 0 && ageMillis < OFFSETS_KEPT.minus(COUNT_EVERY).toMillis();
  }

  /** Kafka forgets a group a week after it last read, so it cannot have read a younger message. */
  private long beginningUnlessOld(TopicPartition partition) {
    var first = consumer.offsetsForTimes(Map.of(partition, 0L), BROKER_LIMIT).get(partition);
    if (first != null && first.timestamp() < System.currentTimeMillis() - OFFSETS_KEPT.toMillis()) {
      throw new Failure(
          "The group has no offset for %s, which has messages of over a week ago, so it may be new, or Kafka may have forgotten what it read. If it is new, add -X auto.offset.reset=earliest for this one start. If not, set its offsets with kafka-consumer-groups."
              .formatted(name(partition)));
    }
    return beginning(partition);
  }

  private long beginning(TopicPartition partition) {
    return consumer.beginningOffsets(Set.of(partition), BROKER_LIMIT).getOrDefault(partition, 0L);
  }

  private long end(TopicPartition partition) {
    return consumer.endOffsets(Set.of(partition), BROKER_LIMIT).getOrDefault(partition, 0L);
  }
}
