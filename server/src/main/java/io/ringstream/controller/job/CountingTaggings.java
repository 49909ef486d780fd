package io.ringstream.controller.job;

import io.ringstream.controller.protocol.ControllerMessages.ReportTaggingCount;
import io.ringstream.controller.state.NextControllerState;
import io.ringstream.controller.state.RingFreeze;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.JobProgress;
import io.ringstream.metadata.JobQueue;
import io.ringstream.metadata.JobRecord;
import io.ringstream.metadata.JobStep;
import io.ringstream.metadata.VanishedLinks;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs the taggings that need no forest, one at a time and beside any build. Tags are added as
 * links are read, so such a tagging takes effect as soon as its links have been counted, and the
 * views that read its tag are ready.
 */
final class CountingTaggings {
  private final LongSupplier nowMillis;
  private final JobSwitch jobSwitch;
  private int reportedTagging;
  private @Nullable WorkRate rate;

  CountingTaggings(LongSupplier nowMillis, JobSwitch jobSwitch) {
    this.jobSwitch = jobSwitch;
    this.nowMillis = nowMillis;
  }

  void startNext(NextControllerState pendingState) {
    ClusterMetadata metadata = pendingState.metadata();
    new JobQueue(metadata)
        .nextToCount()
        .filter(next -> next.state() instanceof JobRecord.Queued)
        .ifPresent(next -> pendingState.revise(metadata.with(next.in(new JobRecord.Running()))));
  }

  /** A complete count is reported again and again, until its tagging has ended. */
  void counted(NextControllerState pendingState, ReportTaggingCount report, WatchGate watches) {
    ClusterMetadata metadata = pendingState.metadata();
    JobRecord tagging = new JobQueue(metadata).nextToCount().orElse(null);
    if (tagging == null
        || tagging.number() != report.tagging()
        || VanishedLinks.anyAfter(metadata, report.watermark())) {
      return;
    }
    rate =
        WorkRate.of(
            rateOf(tagging), report.positionsRead(), report.positionsLeft(), nowMillis.getAsLong());
    reportedTagging = tagging.number();
    // During another job's freeze, a cut may yet take effect below this watermark, and so change
    // the count.
    RingFreeze freeze = pendingState.freeze();
    boolean isFinal =
        report.positionsLeft() == 0
            && (freeze == null || freeze.generation() == RingFreeze.ownerOf(tagging));
    jobSwitch.advance(
        pendingState,
        new JobWork.InPlace(tagging, report.counts(), isFinal),
        CountLimits.failure(tagging, report.counts())
            .map(outcome -> new SwitchState.Failing(tagging, outcome)),
        watches);
    startNext(pendingState);
  }

  JobProgress progress(JobRecord tagging) {
    WorkRate known = rateOf(tagging);
    return known == null
        ? new JobProgress(JobStep.COUNTING, 0, null)
        : new JobProgress(
            JobStep.COUNTING, known.share(), known.secondsLeft(nowMillis.getAsLong()));
  }

  private @Nullable WorkRate rateOf(JobRecord tagging) {
    return tagging.number() == reportedTagging ? rate : null;
  }
}
