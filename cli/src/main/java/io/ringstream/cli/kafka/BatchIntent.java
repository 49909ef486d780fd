package io.ringstream.cli.kafka;

import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;

/**
 * The messages from offset {@code first} until before {@code end} are this batch, for good.
 *
 * <pre>
 * metadata:  ringstream-1 PRODUCER SEQUENCE FIRST END
 * </pre>
 */
record BatchIntent(String producer, long sequence, long first, long end) {
  private static final Pattern METADATA =
      Pattern.compile("ringstream-1 (\\S+) (\\d{1,18}) (\\d{1,18}) (\\d{1,18})");

  /**
   * Empty also if someone has moved the offset and left the metadata, which is then not about it.
   */
  static Optional<BatchIntent> in(OffsetAndMetadata committed) {
    Matcher words = METADATA.matcher(committed.metadata());
    if (!words.matches() || Long.parseLong(words.group(3)) != committed.offset()) {
      return Optional.empty();
    }
    long sequence = Long.parseLong(words.group(2));
    long end = Long.parseLong(words.group(4));
    return Optional.of(new BatchIntent(words.group(1), sequence, committed.offset(), end));
  }

  OffsetAndMetadata toCommit() {
    return new OffsetAndMetadata(
        first, "ringstream-1 " + producer + " " + sequence + " " + first + " " + end);
  }
}
