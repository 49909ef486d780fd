package io.ringstream.export;

import io.ringstream.metadata.StoredExport;
import java.util.HashMap;
import java.util.Map;

/**
 * Since when this node has failed to write each shard's files of an export. It outlasts the tries
 * at a task, because a task that stalls is soon taken away, and comes back only if no other replica
 * could finish it. Only the loop of exports may call.
 */
public final class StoreFailures {
  private final Map<Integer, Long> sinceMillisByShard = new HashMap<>();
  private long build = -1;

  /** Notes a failure, and returns for how long that shard has failed. */
  long failedForMillis(StoredExport export, int shard, long nowMillis) {
    if (build != export.begun().build()) {
      build = export.begun().build();
      sinceMillisByShard.clear();
    }
    return nowMillis - sinceMillisByShard.computeIfAbsent(shard, _ -> nowMillis);
  }

  void succeeded() {
    sinceMillisByShard.clear();
  }
}
