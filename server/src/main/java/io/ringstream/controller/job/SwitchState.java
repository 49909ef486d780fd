package io.ringstream.controller.job;

import io.ringstream.metadata.JobRecord;
import io.ringstream.watch.WatchLogRecord;
import java.util.List;

/**
 * Where running jobs are on their way to taking effect, in the order in which they pass the states.
 * It is worked out anew in each round, so jobs can fall back, and a new active controller needs
 * nothing but the committed state. {@link JobSwitch} does what each state calls for.
 */
public sealed interface SwitchState {
  /** That job ends without effect in this round. Any others start again without it. */
  record Failing(JobRecord job, JobRecord.State outcome) implements SwitchState {}

  /** The new generation has yet to catch up, or the count of the links is not final. */
  record Working() implements SwitchState {}

  /** The stored links are being searched for the tags that a cut spares. */
  record CheckingTags() implements SwitchState {}

  /** Views that the jobs change are being built. That wait has a time limit. */
  record AwaitingViews() implements SwitchState {}

  /** Only the watches stand between the jobs and their effect. A view's refresh has these too. */
  sealed interface AtWatches extends SwitchState {}

  /** The rings are frozen for another switch, which may yet take effect at an earlier watermark. */
  record AwaitingOtherSwitch() implements AtWatches {}

  /** A watched forest cannot be checked until it is built. The rings run meanwhile. */
  record AwaitingWatchedForest() implements AtWatches {}

  /** The checks need a freeze, but a ring lags, a search runs, or the last freeze was just now. */
  record AwaitingFreeze() implements AtWatches {}

  /** The rings stop in this round, and that many watermarks are reserved for the switch. */
  record Freezing(long owner, int watermarks) implements AtWatches {}

  /** The rings are frozen, and these checks of the watches have yet to finish. */
  record CheckingWatches(List<Runnable> openChecks) implements AtWatches {}

  /** The jobs take effect in this round, which also logs the matches that they end. */
  record TakingEffect(List<WatchLogRecord> endedMatches) implements AtWatches {}
}
