package io.ringstream.shard.protocol;

import io.ringstream.model.BatchTimeline;
import io.ringstream.model.BatchTimeline.Phase;

/** The milliseconds that a batch spent in those {@linkplain Phase phases} at its shard's leader. */
public record ShardTimes(long queue, long log, long replicas, long controller) {
  public void copyTo(BatchTimeline timeline) {
    timeline.set(Phase.QUEUE, queue);
    timeline.set(Phase.LOG, log);
    timeline.set(Phase.REPLICAS, replicas);
    timeline.set(Phase.CONTROLLER, controller);
  }
}
