package io.ringstream.shard;

import io.ringstream.platform.loop.ScrubPace;
import io.ringstream.platform.loop.ScrubSchedule;
import io.ringstream.shard.index.IndexScrubber;
import io.ringstream.shard.state.ShardStateMachine;
import io.ringstream.shard.store.LinkStore;
import io.ringstream.shard.store.SegmentInfo;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads a replica's segments and its index for damage, a little in each step, once every period.
 */
final class ReplicaScrubber {
  private static final Logger LOG = LoggerFactory.getLogger(ReplicaScrubber.class);
  private static final int STEPS_AT_FULL_SIZE = 2_000;

  private final int shard;
  private final LinkStore store;
  private final List<IndexScrubber> indexes = new ArrayList<>();
  private final long everyMillis;
  private final ScrubPace pace;
  private long scrubbedTo = Long.MAX_VALUE;
  private long nextPassMillis;

  ReplicaScrubber(int shard, ShardStateMachine replica, Duration every, long nowMillis) {
    this.shard = shard;
    this.store = replica.store();
    indexes.add(new IndexScrubber(replica.index()));
    indexes.addAll(replica.pairCounts().newScrubbers());
    everyMillis = every.toMillis();
    pace = new ScrubPace(every, STEPS_AT_FULL_SIZE);
    nextPassMillis = nowMillis + ScrubSchedule.firstDelayMillis(every);
  }

  void step(long nowMillis) {
    if (scrubbedTo == Long.MAX_VALUE && nowMillis >= nextPassMillis) {
      scrubbedTo = 0;
      nextPassMillis = nowMillis + everyMillis;
      pace.beginPass(nowMillis);
      indexes.forEach(IndexScrubber::startPass);
      store.scrubOpenSegment();
      store.discardDamaged();
    }
    if (!pace.takeStep(nowMillis)) {
      return;
    }
    indexes.forEach(IndexScrubber::step);
    if (scrubbedTo < Long.MAX_VALUE) {
      Optional<SegmentInfo> next =
          store.segments().stream().filter(segment -> segment.span().to() > scrubbedTo).findFirst();
      scrubbedTo = next.map(segment -> segment.span().to()).orElse(Long.MAX_VALUE);
      next.filter(segment -> !store.scrub(segment))
          .ifPresent(
              segment ->
                  LOG.warn(
                      "Shard {} has a damaged segment at {}, which another replica will replace",
                      shard,
                      segment.span()));
    }
  }

  /** A deleted file keeps its bytes on the disk for as long as it is open. */
  void closeFiles() {
    indexes.forEach(IndexScrubber::close);
  }
}
