package io.ringstream.controller.job;

import io.ringstream.controller.protocol.ReportCutSearch;
import io.ringstream.controller.state.HeadReportTracker;
import io.ringstream.controller.state.NextControllerState;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.ForestGeneration;
import io.ringstream.metadata.ForestProgress;
import io.ringstream.metadata.JobMatchCounts;
import io.ringstream.metadata.JobQueue;
import io.ringstream.metadata.JobRecord;
import io.ringstream.metadata.ShardGaps;
import java.util.Optional;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;

/**
 * Lets a cut that drops no link take effect without a build. A cut's build waits for the first turn
 * of {@code job.CutSearcher}, and then runs beside any further ones.
 */
final class EmptyCuts {
  /** A build starts after this long even if the search has not reported. */
  static final long MAX_WAIT_MILLIS = 3_000;

  private static final long MAX_LAG_MILLIS = 1_500;

  private final HeadReportTracker ringProgress;
  private final JobSwitch jobSwitch;
  private final LongSupplier nowMillis;
  private int awaitedCut;
  private long waitUntilMillis;

  EmptyCuts(HeadReportTracker ringProgress, JobSwitch jobSwitch, LongSupplier nowMillis) {
    this.ringProgress = ringProgress;
    this.jobSwitch = jobSwitch;
    this.nowMillis = nowMillis;
  }

  boolean holdsBackBuild(ClusterMetadata metadata) {
    JobRecord cut = new JobQueue(metadata).nextToSearch().orElse(null);
    if (cut == null || !(cut.state() instanceof JobRecord.Queued)) {
      return false;
    }
    if (awaitedCut != cut.number()) {
      awaitedCut = cut.number();
      waitUntilMillis = nowMillis.getAsLong() + MAX_WAIT_MILLIS;
    }
    return nowMillis.getAsLong() < waitUntilMillis;
  }

  /** A search that has found nothing is reported again and again, until its cut has ended. */
  void searched(NextControllerState pendingState, ReportCutSearch report, WatchGate watches) {
    ClusterMetadata metadata = pendingState.metadata();
    JobRecord cut = new JobQueue(metadata).nextToSearch().orElse(null);
    if (cut == null || cut.number() != report.cut()) {
      return;
    }
    if (report.dropsNothing() && hasSeenWhatTheCutSees(metadata, cut, report.watermark())) {
      var counts = new JobMatchCounts(report.held(), report.held(), 0);
      // Questions that allow stale answers will have to wait until the ring has passed the cut.
      boolean isRingClose =
          ringProgress.lagsAtMost(
              metadata.forests().serving(), pendingState.ringWatermark(), MAX_LAG_MILLIS);
      var work = new JobWork.EmptyCut(cut, counts, storedLinks(pendingState), isRingClose);
      jobSwitch.advance(pendingState, work, Optional.empty(), watches);
    } else {
      awaitedCut = cut.number();
      waitUntilMillis = nowMillis.getAsLong();
    }
  }

  private static boolean hasSeenWhatTheCutSees(
      ClusterMetadata metadata, JobRecord cut, long watermark) {
    return !ShardGaps.anyAfter(metadata, watermark)
        && metadata.jobs().between(0, cut.number()).stream()
            .noneMatch(
                job -> job.state() instanceof JobRecord.Done it && it.watermark() > watermark);
  }

  private long storedLinks(NextControllerState pendingState) {
    ForestGeneration serving = pendingState.metadata().forests().serving();
    ForestProgress reached =
        ringProgress
            .progress(serving)
            .map(ForestProgress.class::cast)
            .orElse(pendingState.savedProgress(serving));
    return reached.links()
        + Math.max(0, LongStream.of(pendingState.positions()).sum() - reached.fed());
  }
}
