package io.ringstream.shard.state;

import io.ringstream.shard.dedup.ProducerRecord;
import java.util.List;

/**
 * What the leader found on its disk about the producers of one log entry. With it, every replica
 * decides from memory alone, and alike.
 *
 * @param spillCount how many spills the leader's lookups covered, or {@link #FAILED}. Unless that
 *     is all of them, the entry saves no batch of a producer that is not in memory.
 * @param tableBytes the heap beyond which the table spills
 * @param returning the producers that were on disk, which this entry brings back into memory
 */
public record ProducerLookups(int spillCount, long tableBytes, List<ProducerRecord> returning) {
  static final int FAILED = -1;
}
