package io.ringstream.shard.state;

import com.google.common.base.Utf8;
import io.ringstream.api.Code;
import io.ringstream.model.Batch;
import io.ringstream.shard.dedup.ProducerArchive.Lookup;
import io.ringstream.shard.dedup.ProducerRecord;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The leader's part in deduplication: it looks on disk for the producers that are not in memory. An
 * instance gathers the lookups for one log entry, and is made after the last entry was applied.
 */
public final class RetryCheck {
  private static final int RECORD_OVERHEAD_BYTES = 32;

  private final ShardStateMachine machine;
  private final Map<String, ProducerRecord> returning = new LinkedHashMap<>();
  private int spillCount;

  public RetryCheck(ShardStateMachine machine) {
    this.machine = machine;
    this.spillCount = machine.producers().spillCount();
  }

  /**
   * Returns the result of a batch that has just arrived, or null if it is new and may be appended.
   */
  public static @Nullable AppendResult onArrival(
      ShardStateMachine machine, Batch.Origin origin, long maxNames) {
    return lookUp(
        machine, origin, () -> machine.producers().hasRoomFor(origin.producer(), maxNames));
  }

  /** The same for a batch that goes to another shard, and so needs no room in this one. */
  public static @Nullable AppendResult onProbe(ShardStateMachine machine, Batch.Origin origin) {
    return lookUp(machine, origin, () -> true);
  }

  /** Whether the batch is known to come after all that the shard has of its producer. */
  public static boolean isNewest(ShardStateMachine machine, Batch.Origin origin) {
    Optional<Long> inMemory = machine.producers().newestSequence(origin.producer());
    if (inMemory.isPresent()) {
      return inMemory.get() < origin.sequence();
    }
    return switch (machine.archive().find(origin.producer())) {
      case Lookup.Found found ->
          new RememberedProducer(found.producer(), 0).newest() < origin.sequence();
      case Lookup.Unknown _ -> false;
      case Lookup.Absent _ -> true;
    };
  }

  private static @Nullable AppendResult lookUp(
      ShardStateMachine machine, Batch.Origin origin, BooleanSupplier hasRoom) {
    ProducerDedupTable table = machine.producers();
    if (table.holds(origin.producer())) {
      return table.recall(origin);
    }
    return switch (machine.archive().find(origin.producer())) {
      case Lookup.Found found -> new RememberedProducer(found.producer(), 0).recall(origin);
      case Lookup.Unknown _ ->
          new AppendResult.Refused(
              Code.UNAVAILABLE,
              "This shard cannot tell whether the batch is a retry until it has repaired a file of its producers. Send the batch again.");
      case Lookup.Absent _ when hasRoom.getAsBoolean() -> null;
      case Lookup.Absent _ ->
          new AppendResult.Refused(
              Code.TOO_MANY_PRODUCERS,
              "This token has used as many new producer names in nine days as the cluster remembers. Nothing was saved: use a known producer or another token, and let each sender keep one name for many batches.");
    };
  }

  /** Looks up a batch that ends in the entry, and returns the most bytes that this adds to it. */
  public long add(Batch.Origin origin) {
    String name = origin.producer();
    if (machine.producers().holds(name) || returning.containsKey(name)) {
      return 0;
    }
    return switch (machine.archive().find(name)) {
      case Lookup.Found found -> {
        returning.put(name, found.producer());
        yield RECORD_OVERHEAD_BYTES + Utf8.encodedLength(name) + found.producer().fileBytes();
      }
      case Lookup.Unknown _ -> {
        spillCount = ProducerLookups.FAILED;
        yield 0;
      }
      case Lookup.Absent _ -> 0;
    };
  }

  public ProducerLookups finish(long tableBytes) {
    return new ProducerLookups(spillCount, tableBytes, List.copyOf(returning.values()));
  }
}
