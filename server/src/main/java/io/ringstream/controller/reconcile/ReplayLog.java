package io.ringstream.controller.reconcile;

import io.ringstream.controller.state.HeadReportTracker;
import io.ringstream.metadata.ForestGeneration;
import io.ringstream.metadata.RingCheckpoint;
import io.ringstream.metadata.RingEpochId;
import java.util.Optional;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Says in the log where the time of the serving forest's new ring epoch went. */
final class ReplayLog {
  private static final Logger LOG = LoggerFactory.getLogger(ReplayLog.class);

  private final HeadReportTracker ringProgress;
  private final LongSupplier clock;
  private @Nullable RingEpochId replaying;
  private long beganMillis;
  private long startMillis;

  ReplayLog(HeadReportTracker ringProgress, LongSupplier clock) {
    this.ringProgress = ringProgress;
    this.clock = clock;
  }

  void began(ForestGeneration serving) {
    replaying = serving.ringEpochId();
    beganMillis = clock.getAsLong();
    startMillis = 0;
  }

  void observe(ForestGeneration generation) {
    if (!generation.ringEpochId().equals(replaying)) {
      return;
    }
    Optional<RingCheckpoint> progress = ringProgress.progress(generation);
    long millis = clock.getAsLong() - beganMillis;
    if (progress.isPresent() && startMillis == 0) {
      startMillis = millis;
    }
    if (progress.isPresent() && ringProgress.stoodAt(generation) >= generation.floor()) {
      replaying = null;
      LOG.info(
          "Ring epoch {} has replayed {} links after {} ms. Its head first reported after {} ms",
          generation.ringEpoch(),
          progress.get().fed() - generation.base().fed(),
          millis,
          startMillis);
    }
  }
}
