package io.ringstream.cli.kafka;

import io.ringstream.cli.terminal.Failure;
import java.security.SecureRandom;
import java.util.HexFormat;
import org.apache.kafka.common.TopicPartition;

/** Makes the worker for a partition, unless it would count the partition's open batch twice. */
final class Workers {
  private final SecureRandom random = new SecureRandom();
  private final MessageValidator validator;
  private final String token;
  private final boolean acceptsOtherSecrets;

  Workers(MessageValidator validator, String token, boolean acceptsOtherSecrets) {
    this.validator = validator;
    this.token = token;
    this.acceptsOtherSecrets = acceptsOtherSecrets;
  }

  PartitionWorker open(TopicPartition partition, Checkpoint start) {
    BatchIntent open = start.intent();
    if (open != null
        && !open.token().equals(token)
        && !open.token().equals(Checkpoint.UNKNOWN)
        && !acceptsOtherSecrets) {
      throw new Failure(
          ("Offsets %d to %d of %s may have been saved with another secret, and under another token they would count twice."
                  + " Run once more with that secret. If it was only rotated, or cannot be used any more, add --resend-open-batches.")
              .formatted(open.first(), open.end() - 1, Positions.name(partition)));
    }
    String producer = "kafka-" + HexFormat.of().toHexDigits(random.nextLong());
    return new PartitionWorker(producer, token, validator, start);
  }
}
