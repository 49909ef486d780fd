package io.ringstream.controller.job;

import io.ringstream.metadata.JobRecord;
import io.ringstream.predicate.eval.LinkPredicate;
import java.util.HashMap;
import java.util.Map;

/**
 * Caches each job's size and cost, because the controller's loop has no time to recompute them for
 * all past jobs. The cache lasts one leadership term, within which a job number is never reused.
 */
public final class JobSizeCache {
  private final Map<Integer, Integer> endedBytes = new HashMap<>();
  private final Map<Integer, Long> stepsPerLink = new HashMap<>();
  private int forgotten;

  public int bytes(JobRecord job) {
    return job.hasEnded()
        ? endedBytes.computeIfAbsent(job.number(), _ -> job.bytes())
        : job.bytes();
  }

  /** Retired jobs are not measured again, except for the few that the metadata keeps. */
  public void forget(int retired) {
    if (retired > forgotten) {
      forgotten = retired;
      endedBytes.keySet().removeIf(number -> number <= retired);
      stepsPerLink.keySet().removeIf(number -> number <= retired);
    }
  }

  long stepsPerLink(JobRecord job) {
    return stepsPerLink.computeIfAbsent(
        job.number(), _ -> LinkPredicate.stepsPerLink(job.spec().formula()));
  }
}
