package io.ringstream.controller.job;

import io.ringstream.metadata.ForestGeneration;
import io.ringstream.metadata.JobMatchCounts;
import io.ringstream.metadata.JobRecord;
import java.util.List;

/** Running jobs that will take effect in one round, and what has been done for them so far. */
public sealed interface JobWork {
  /** Oldest first. */
  List<JobRecord> jobs();

  /** Whether the work would let them take effect now. */
  boolean isFinished();

  /**
   * Jobs for which a new generation of the main forest is built.
   *
   * @param counts those of its last checkpoint
   * @param links about how many it holds
   */
  record NewGeneration(
      List<JobRecord> jobs,
      ForestGeneration building,
      JobMatchCounts counts,
      long links,
      boolean isFinished)
      implements JobWork {}

  /**
   * A cut that has been found to drop no link, and so changes no forest and no watch's match.
   *
   * @param links about how many are stored
   */
  record EmptyCut(JobRecord cut, JobMatchCounts counts, long links, boolean isFinished)
      implements JobWork {
    @Override
    public List<JobRecord> jobs() {
      return List.of(cut);
    }
  }

  /** A job that takes effect while the main forest keeps its generation. */
  record InPlace(JobRecord job, JobMatchCounts counts, boolean isFinished) implements JobWork {
    @Override
    public List<JobRecord> jobs() {
      return List.of(job);
    }
  }
}
