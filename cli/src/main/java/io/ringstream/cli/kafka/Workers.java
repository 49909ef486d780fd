package io.ringstream.cli.kafka;

import io.ringstream.cli.send.Retries;
import io.ringstream.cli.terminal.Failure;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.Optional;
import org.apache.kafka.common.TopicPartition;

/** Makes the worker for a partition, unless it would count the partition's open batch twice. */
final class Workers {
  private final SecureRandom random = new SecureRandom();
  private final MessageValidator validator;
  private final String token;
  private final boolean resends;

  Workers(MessageValidator validator, String token, boolean resends) {
    this.validator = validator;
    this.token = token;
    this.resends = resends;
  }

  PartitionWorker open(TopicPartition partition, Checkpoint start) {
    BatchIntent open = start.intent();
    if (open != null && !resends) {
      String tokenThen = open.token().equals(Checkpoint.UNKNOWN) ? token : open.token();
      Optional<String> risk = Retries.risk(tokenThen, open.madeMillis(), token);
      if (risk.isPresent()) {
        throw new Failure(
            "Offsets %d to %d of %s"
                    .formatted(open.first(), open.end() - 1, Positions.name(partition))
                + risk.get()
                + Retries.ADVICE);
      }
    }
    String producer = "kafka-" + HexFormat.of().toHexDigits(random.nextLong());
    return new PartitionWorker(producer, token, validator, start);
  }
}
