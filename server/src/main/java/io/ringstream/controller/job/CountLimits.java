package io.ringstream.controller.job;

import io.ringstream.api.Link;
import io.ringstream.metadata.JobMatchCounts;
import io.ringstream.metadata.JobRecord;
import io.ringstream.metadata.JobRecord.Failed;
import java.util.Locale;
import java.util.Optional;

/** The limits on what a job may find among the links. */
final class CountLimits {
  private CountLimits() {}

  /** Counts only grow, so a part of the links is enough to fail a job. */
  static Optional<Failed> failure(JobRecord job, JobMatchCounts counts) {
    if (counts.untaggable() > 0) {
      return Optional.of(
          new Failed(
              "It would give a link more than "
                  + Link.MAX_TAGS_AFTER_TAGGINGS
                  + " tags. Nothing was changed."));
    }
    return Optional.ofNullable(job.spec().maxDropped())
        .filter(limit -> counts.dropped() > limit)
        .map(
            limit ->
                new Failed(
                    String.format(
                        Locale.ROOT,
                        "It would drop more than its max_dropped of %,d links. Nothing was changed.",
                        limit)));
  }
}
