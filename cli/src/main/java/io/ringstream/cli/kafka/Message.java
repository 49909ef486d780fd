package io.ringstream.cli.kafka;

import java.util.Objects;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/** One of Kafka's records, which may hold any number of a log's. */
record Message(ConsumerRecord<byte[], byte[]> record) {
  private static final byte[] TOMBSTONE = {};
  private static final int OVERHEAD_BYTES = 128;

  long offset() {
    return record.offset();
  }

  byte[] value() {
    return Objects.requireNonNullElse(record.value(), TOMBSTONE);
  }

  /** Even an empty message takes memory, so a run of them must fill a batch too. */
  int heldBytes() {
    return OVERHEAD_BYTES + Math.max(0, record.serializedKeySize()) + value().length;
  }
}
