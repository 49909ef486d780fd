package io.ringstream.cli.kafka;

import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.jspecify.annotations.Nullable;

/**
 * What the group commits for one partition. An offset names a message only together with the
 * topic's id and the leader's epoch.
 *
 * <pre>
 * no batch open:  topic-id OFFSET TOPIC_ID
 * a batch open:   ringstream-2 FIRST TOPIC_ID PRODUCER SEQUENCE END LAST_EPOCH TOKEN MADE_MILLIS
 * version 0.2:    ringstream-1 PRODUCER SEQUENCE FIRST END
 * </pre>
 *
 * TOPIC_ID is the id of the Kafka cluster and a slash, if that is known, and then the topic's own.
 */
record Checkpoint(
    long offset, Optional<Integer> epoch, String topicId, @Nullable BatchIntent intent) {
  /** For a topic's id or a token that was not recorded. */
  static final String UNKNOWN = "?";

  private static final Pattern CLOSED = Pattern.compile("topic-id (\\d{1,18}) (\\S+)");
  private static final Pattern OPEN =
      Pattern.compile(
          "ringstream-2 (\\d{1,18}) (\\S+) (\\S+) (\\d{1,18}) (\\d{1,18}) (\\d{1,10}) (\\S+)(?: (\\d{1,18}))?");
  private static final Pattern OPEN_IN_VERSION_1 =
      Pattern.compile("ringstream-1 (\\S+) (\\d{1,18}) (\\d{1,18}) (\\d{1,18})");

  /** If someone has moved the offset and left the metadata, that is not about it any more. */
  static Checkpoint in(OffsetAndMetadata committed) {
    long offset = committed.offset();
    Optional<Integer> epoch = committed.leaderEpoch();
    Matcher closed = CLOSED.matcher(committed.metadata());
    if (closed.matches() && number(closed, 1) == offset) {
      return new Checkpoint(offset, epoch, closed.group(2), null);
    }
    Matcher open = OPEN.matcher(committed.metadata());
    if (open.matches() && number(open, 1) == offset) {
      var intent =
          new BatchIntent(
              open.group(3),
              number(open, 4),
              offset,
              number(open, 5),
              (int) number(open, 6),
              open.group(7),
              open.group(8) == null ? 0 : number(open, 8));
      return new Checkpoint(offset, epoch, open.group(2), intent);
    }
    Matcher old = OPEN_IN_VERSION_1.matcher(committed.metadata());
    if (old.matches() && number(old, 3) == offset) {
      var intent =
          new BatchIntent(
              old.group(1),
              number(old, 2),
              offset,
              number(old, 4),
              BatchIntent.ANY_EPOCH,
              UNKNOWN,
              0);
      return new Checkpoint(offset, epoch, UNKNOWN, intent);
    }
    return new Checkpoint(offset, epoch, UNKNOWN, null);
  }

  /** The topic in which the metadata was written, even if the offset has been moved since. */
  static String topicIdIn(OffsetAndMetadata committed) {
    return Stream.of(CLOSED, OPEN)
        .map(pattern -> pattern.matcher(committed.metadata()))
        .filter(Matcher::matches)
        .map(words -> words.group(2))
        .findFirst()
        .orElse(UNKNOWN);
  }

  static Checkpoint at(long offset, String topicId) {
    return new Checkpoint(offset, Optional.empty(), topicId, null);
  }

  Checkpoint withTopicId(String id) {
    return new Checkpoint(offset, epoch, id, intent);
  }

  OffsetAndMetadata toCommit() {
    String metadata =
        intent == null
            ? "topic-id " + offset + " " + topicId
            : "ringstream-2 %s %s %s %s %s %s %s %s"
                .formatted(
                    offset,
                    topicId,
                    intent.producer(),
                    intent.sequence(),
                    intent.end(),
                    intent.lastEpoch(),
                    intent.token(),
                    intent.madeMillis());
    return new OffsetAndMetadata(offset, epoch, metadata);
  }

  private static long number(Matcher words, int group) {
    return Long.parseLong(words.group(group));
  }
}
