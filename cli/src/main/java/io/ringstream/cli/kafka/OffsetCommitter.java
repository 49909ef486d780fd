package io.ringstream.cli.kafka;

import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * Commits an offset only over this member's own, so that one that wakes from a pause never moves
 * the group's offsets back. Kafka's fencing covers the moment between the check and the commit.
 */
final class OffsetCommitter {
  /** Shorter than any session, so a member is not fenced between a check and its commit. */
  private static final Duration CHECK_LIMIT = Duration.ofSeconds(5);

  private final Consumer<?, ?> consumer;

  /** The last commit, and any later ones that had no sure outcome. */
  private final Map<TopicPartition, Set<String>> own = new HashMap<>();

  private final Map<TopicPartition, Long> confirmed = new HashMap<>();
  private boolean hasUnsureCommit;

  OffsetCommitter(Consumer<?, ?> consumer) {
    this.consumer = consumer;
  }

  /** Notes what Kafka holds for the partition, which this member has taken over. */
  void adopt(TopicPartition partition, @Nullable OffsetAndMetadata committed) {
    own.put(partition, new HashSet<>(committed == null ? Set.of() : Set.of(spell(committed))));
    confirmed.put(partition, committed == null ? -1 : committed.offset());
  }

  /** Commits all, or else none and returns the partitions that another member has moved on. */
  Set<TopicPartition> commit(Map<TopicPartition, OffsetAndMetadata> offsets, Duration limit) {
    long startNanos = System.nanoTime();
    Set<TopicPartition> overtaken =
        consumer.committed(offsets.keySet(), CHECK_LIMIT).entrySet().stream()
            .filter(held -> held.getValue() != null)
            .filter(held -> !ownOf(held.getKey()).contains(spell(held.getValue())))
            .filter(held -> !isLate(held.getKey(), held.getValue()))
            .map(Map.Entry::getKey)
            .collect(Collectors.toSet());
    if (overtaken.isEmpty()) {
      offsets.forEach((partition, offset) -> ownOf(partition).add(spell(offset)));
      if (System.nanoTime() - startNanos > CHECK_LIMIT.toNanos()) {
        throw new TimeoutException("The check of the group's offsets is out of date.");
      }
      try {
        consumer.commitSync(offsets, limit);
      } catch (RetriableException noReply) {
        hasUnsureCommit = true;
        throw noReply;
      }
      offsets.forEach(this::adopt);
    }
    return overtaken;
  }

  /** Whether a commit has had no reply since the last call, and so may yet reach Kafka. */
  boolean takeUnsureCommit() {
    boolean had = hasUnsureCommit;
    hasUnsureCommit = false;
    return had;
  }

  /** Kafka's client repeats a commit by itself, and the first try may arrive after later ones. */
  private boolean isLate(TopicPartition partition, OffsetAndMetadata held) {
    long last = confirmed.getOrDefault(partition, -1L);
    return held.offset() < last || (held.offset() == last && Checkpoint.in(held).intent() == null);
  }

  private Set<String> ownOf(TopicPartition partition) {
    return own.computeIfAbsent(partition, _ -> new HashSet<>());
  }

  private static String spell(OffsetAndMetadata offset) {
    return offset.offset() + " " + offset.metadata();
  }
}
