package io.ringstream.metadata;

import java.util.List;

/**
 * Which links one generation of a view holds.
 *
 * @param taggingsThrough see {@link AppliedJobs}
 * @param awaitedJobs the running jobs that it applies. It may serve once they have taken effect.
 * @param harmlessJobs jobs that it does not apply, and that a count has shown to change none of its
 *     links
 * @param sinceWatermark the one at which it began to serve, or 0 until then
 */
public record ViewScope(
    String id,
    ViewSelection selection,
    int taggingsThrough,
    List<Integer> awaitedJobs,
    List<Integer> harmlessJobs,
    long sinceWatermark) {

  public ViewScope withDone(List<Integer> jobs) {
    List<Integer> left = awaitedJobs.stream().filter(job -> !jobs.contains(job)).toList();
    return new ViewScope(id, selection, taggingsThrough, left, harmlessJobs, sinceWatermark);
  }

  public ViewScope withHarmless(List<Integer> jobs) {
    return new ViewScope(id, selection, taggingsThrough, awaitedJobs, jobs, sinceWatermark);
  }

  public ViewScope servingSince(long watermark) {
    return new ViewScope(id, selection, taggingsThrough, awaitedJobs, harmlessJobs, watermark);
  }

  public boolean hasSameNow(ViewScope other) {
    return selection.nowMillis() == other.selection.nowMillis();
  }

  /** Whether it holds the right links both before and after those jobs. */
  public boolean outlasts(List<JobRecord> jobs) {
    return harmlessJobs.containsAll(selection.mayBeChangedBy(jobs));
  }
}
