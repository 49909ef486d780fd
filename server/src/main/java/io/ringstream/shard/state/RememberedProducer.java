package io.ringstream.shard.state;

import static io.ringstream.shard.dedup.ProducerRecord.FIELDS;

import io.ringstream.api.Code;
import io.ringstream.model.Batch;
import io.ringstream.model.HeapSize;
import io.ringstream.shard.dedup.ProducerRecord;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/**
 * Those of a producer's batches that came to one shard and are within the window of the newest.
 *
 * <pre>
 * name | last seen i64 | outcomes u8 | for each: sequence, body hash, mark, as i64
 * </pre>
 *
 * A mark is the batch's watermark, or until that is known minus the position where the batch ends.
 */
final class RememberedProducer {
  /** Names break ties, so that every replica spills the same producers. */
  static final Comparator<RememberedProducer> LONGEST_IDLE_FIRST =
      Comparator.comparingLong(RememberedProducer::lastSeenMillis)
          .thenComparing(RememberedProducer::name);

  private static final int WINDOW = 64;

  /** This object, its entry in a hash map, its string, and the headers of two arrays. */
  private static final int OVERHEAD_BYTES = 112;

  private static final int SEQUENCE = 0;
  private static final int BODY_HASH = 1;
  private static final int MARK = 2;

  private final String name;
  private long lastSeenMillis;
  private long[] outcomes;

  RememberedProducer(ProducerRecord known, long lastSeenMillis) {
    this.name = known.name();
    this.outcomes = known.outcomes();
    this.lastSeenMillis = lastSeenMillis;
  }

  static RememberedProducer read(DataInputStream in) throws IOException {
    String name = in.readUTF();
    long lastSeenMillis = in.readLong();
    long[] outcomes = new long[FIELDS * in.readUnsignedByte()];
    for (int at = 0; at < outcomes.length; at++) {
      outcomes[at] = in.readLong();
    }
    return new RememberedProducer(new ProducerRecord(name, outcomes), lastSeenMillis);
  }

  void write(DataOutputStream out) throws IOException {
    out.writeUTF(name);
    out.writeLong(lastSeenMillis);
    out.writeByte(outcomes.length / FIELDS);
    for (long field : outcomes) {
      out.writeLong(field);
    }
  }

  String name() {
    return name;
  }

  long lastSeenMillis() {
    return lastSeenMillis;
  }

  long heapBytes() {
    return OVERHEAD_BYTES + outcomeBytes() + HeapSize.ofText(name);
  }

  long outcomeBytes() {
    return (long) Long.BYTES * outcomes.length;
  }

  /** Where those of its batches end whose watermarks are not known yet. */
  long[] endsWithoutWatermark() {
    long[] ends = {};
    for (int at = MARK; at < outcomes.length; at += FIELDS) {
      if (outcomes[at] < 0) {
        ends = Arrays.copyOf(ends, ends.length + 1);
        ends[ends.length - 1] = -outcomes[at];
      }
    }
    return ends;
  }

  ProducerRecord toRecord() {
    return new ProducerRecord(name, outcomes);
  }

  /** Returns the result of an earlier attempt of this batch, or null if the batch is new. */
  @Nullable AppendResult recall(Batch.Origin origin) {
    if (origin.sequence() <= newest() - WINDOW) {
      return new AppendResult.Refused(
          Code.SEQUENCE_TOO_OLD,
          "Sequence "
              + origin.sequence()
              + " is "
              + WINDOW
              + " or more behind this producer's newest. It was not saved now.");
    }
    int at = find(SEQUENCE, origin.sequence());
    if (at < 0) {
      return null;
    }
    if (outcomes[at + BODY_HASH] != origin.bodyHash()) {
      return new AppendResult.Refused(
          Code.SEQUENCE_REUSED,
          "Sequence "
              + origin.sequence()
              + " of this producer is known, with another body. This one was not saved.");
    }
    long mark = outcomes[at + MARK];
    return mark < 0 ? new AppendResult.Stored(-mark) : new AppendResult.Stamped(mark);
  }

  void remember(Batch.Origin origin, long end, long nowMillis) {
    long oldest = Math.max(newest(), origin.sequence()) - WINDOW + 1;
    long[] kept = new long[outcomes.length + FIELDS];
    int length = 0;
    for (int at = 0; at < outcomes.length; at += FIELDS) {
      if (outcomes[at + SEQUENCE] >= oldest) {
        System.arraycopy(outcomes, at, kept, length, FIELDS);
        length += FIELDS;
      }
    }
    kept[length + SEQUENCE] = origin.sequence();
    kept[length + BODY_HASH] = origin.bodyHash();
    kept[length + MARK] = -end;
    outcomes = Arrays.copyOf(kept, length + FIELDS);
    lastSeenMillis = nowMillis;
  }

  void assignWatermark(long end, long watermark) {
    int at = find(MARK, -end);
    if (at >= 0) {
      outcomes[at + MARK] = watermark;
    }
  }

  private int find(int field, long value) {
    for (int at = 0; at < outcomes.length; at += FIELDS) {
      if (outcomes[at + field] == value) {
        return at;
      }
    }
    return -1;
  }

  long newest() {
    long newest = -1;
    for (int at = 0; at < outcomes.length; at += FIELDS) {
      newest = Math.max(newest, outcomes[at + SEQUENCE]);
    }
    return newest;
  }
}
