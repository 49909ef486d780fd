package io.ringstream.ingest;

import io.ringstream.model.Batch;
import java.util.HashMap;
import java.util.Map;

/**
 * Remembers from which sequence on a shard has saved none of a producer's batches under an earlier
 * routing. It never will, so a busy producer needs only a few probes. One loop uses it.
 */
final class ProbeCache {
  private static final int MAX_ENTRIES = 8_192;

  private final Map<Key, Long> firstAbsent = new HashMap<>();

  private record Key(int routingVersion, int shard, String producer) {}

  boolean needsProbe(int routingVersion, int shard, Batch.Origin origin) {
    Long first = firstAbsent.get(new Key(routingVersion, shard, origin.producer()));
    return first == null || origin.sequence() < first;
  }

  void noteNoneFrom(int routingVersion, int shard, Batch.Origin origin) {
    if (firstAbsent.size() >= MAX_ENTRIES) {
      firstAbsent.clear();
    }
    firstAbsent.merge(
        new Key(routingVersion, shard, origin.producer()), origin.sequence(), Math::min);
  }
}
