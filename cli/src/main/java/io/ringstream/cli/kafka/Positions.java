package io.ringstream.cli.kafka;

import io.ringstream.cli.terminal.Failure;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.apache.kafka.clients.consumer.CommitFailedException;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.LogTruncationException;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.PartitionInfo;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Decides where to read a partition from, and reports the messages that Kafka no longer has.
 * Kafka's client would jump to another offset without a word, so its own reset is turned off.
 */
final class Positions {
  static final Duration BROKER_LIMIT = Duration.ofSeconds(10);

  private final Consumer<?, ?> consumer;
  private final UnaryOperator<String> topicIds;
  private final Totals totals;

  /** The id that each topic had when this process first read it. */
  private final Map<String, String> firstTopicIds = new HashMap<>();

  /** Where a new group begins. */
  enum Start {
    EARLIEST,
    LATEST
  }

  /** {@code topicIds} asks Kafka for the id that a topic of some name has now. */
  Positions(Consumer<?, ?> consumer, UnaryOperator<String> topicIds, Totals totals) {
    this.consumer = consumer;
    this.topicIds = topicIds;
    this.totals = totals;
  }

  /** Commits the first offsets in the topics where the group has none, and returns those topics. */
  List<String> init(List<String> topics, Start start) {
    List<String> fresh = topics.stream().filter(topic -> !hasOffsetsIn(topic)).toList();
    if (fresh.isEmpty()) {
      throw new Failure(
          "The group already has offsets in %s, so nothing was changed. Leave --init out."
              .formatted(String.join(", ", topics)));
    }
    var offsets = new HashMap<TopicPartition, OffsetAndMetadata>();
    for (String topic : fresh) {
      String topicId = topicId(topic);
      for (PartitionInfo info : consumer.partitionsFor(topic, BROKER_LIMIT)) {
        var partition = new TopicPartition(topic, info.partition());
        if (!hasOffset(partition)) {
          long offset = start == Start.EARLIEST ? beginning(partition) : end(partition);
          offsets.put(partition, Checkpoint.at(offset, topicId).toCommit());
        }
      }
    }
    try {
      consumer.commitSync(offsets, BROKER_LIMIT);
    } catch (CommitFailedException _) {
      throw new Failure("The group has running members. Stop them before --init.");
    }
    return fresh;
  }

  String topicId(String topic) {
    return topicIds.apply(topic);
  }

  /** Where a partition's new owner begins, in the topic that has {@code topicId} now. */
  Checkpoint start(
      TopicPartition partition, String topicId, @Nullable OffsetAndMetadata committed) {
    String firstId = firstTopicIds.computeIfAbsent(partition.topic(), _ -> topicId);
    if (committed == null
        && !ownPart(firstId).equals(ownPart(topicId))
        && !isOfAnotherCluster(firstId, topicId)) {
      return afterRecreation(partition, topicId); // Kafka deletes a topic's offsets with it.
    }
    if (committed == null) {
      if (!hasOffsetsIn(partition.topic())) {
        throw new Failure(
            """
            The group has no offsets in %s. If the group or the topic is new, run this command once with \
            --init earliest or --init latest. If Kafka has forgotten the offsets, set them with \
            kafka-consumer-groups: messages that are read again count twice."""
                .formatted(partition.topic()));
      }
      // The partition has been added since. If its first messages are gone, the fetch finds a gap.
      return Checkpoint.at(0, topicId);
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
      reportLostEnd(partition, fork.offset());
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

  void reportLostEnd(TopicPartition partition, long offset) {
    totals.gap(
        "Kafka has lost the end of %s, from offset %d on. Those messages that had not been saved are lost. Reading the new ones from there."
            .formatted(name(partition), offset));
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

  /** Partitions can be added to a topic, but the first has always been there. */
  private boolean hasOffsetsIn(String topic) {
    return hasOffset(new TopicPartition(topic, 0));
  }

  private boolean hasOffset(TopicPartition partition) {
    return consumer.committed(Set.of(partition), BROKER_LIMIT).get(partition) != null;
  }

  private long beginning(TopicPartition partition) {
    return consumer.beginningOffsets(Set.of(partition), BROKER_LIMIT).getOrDefault(partition, 0L);
  }

  private long end(TopicPartition partition) {
    return consumer.endOffsets(Set.of(partition), BROKER_LIMIT).getOrDefault(partition, 0L);
  }
}
