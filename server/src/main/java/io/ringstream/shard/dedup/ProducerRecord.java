package io.ringstream.shard.dedup;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * All that one shard remembers of a producer.
 *
 * @param outcomes the sequence, the body's hash and the watermark of each batch, in turn
 */
public record ProducerRecord(String name, long[] outcomes) {
  public static final int FIELDS = 3;

  static ProducerRecord of(String name, List<ProducerRow> rows) {
    return new ProducerRecord(
        name,
        rows.stream()
            .flatMapToLong(row -> LongStream.of(row.sequence(), row.bodyHash(), row.watermark()))
            .toArray());
  }

  /** Its size in a file, which is more than its batches take in a log entry. */
  public long fileBytes() {
    return (long) outcomes.length / FIELDS * ProducerRow.BYTES;
  }

  Stream<ProducerRow> rows() {
    ProducerRow.Key key = ProducerRow.Key.of(name);
    return IntStream.iterate(0, at -> at < outcomes.length, at -> at + FIELDS)
        .mapToObj(at -> new ProducerRow(key, outcomes[at], outcomes[at + 1], outcomes[at + 2]));
  }
}
