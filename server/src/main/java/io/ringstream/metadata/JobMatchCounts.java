package io.ringstream.metadata;

import com.fasterxml.jackson.annotation.JsonCreator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * What the last job of a generation found in a range of links. The shards count, the feed and the
 * ring add the counts up, and the controller reads the sum from a checkpoint.
 *
 * @param matched the links in the job's scope that its predicate is true of
 * @param held those of them that a cut spares because of a hold
 * @param untaggable those of them that have too many tags for a tagging to add another
 * @param earlier what the other jobs that share the generation found, by their numbers
 */
public record JobMatchCounts(
    long matched, long held, long untaggable, Map<Integer, JobMatchCounts> earlier) {
  public static final JobMatchCounts NONE = new JobMatchCounts(0, 0, 0);

  /** The counts of one job. */
  public JobMatchCounts(long matched, long held, long untaggable) {
    this(matched, held, untaggable, Map.of());
  }

  /** Version 0.1 had no holds, and stored only the number of dropped links. */
  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  static JobMatchCounts ofDropped(long dropped) {
    return new JobMatchCounts(dropped, 0, 0);
  }

  public static JobMatchCounts sum(List<JobMatchCounts> parts) {
    return parts.stream().reduce(NONE, JobMatchCounts::plus);
  }

  public JobMatchCounts plus(JobMatchCounts other) {
    Map<Integer, JobMatchCounts> both = earlier;
    if (!other.earlier.isEmpty()) {
      var sums = new TreeMap<>(earlier);
      other.earlier.forEach((job, counts) -> sums.merge(job, counts, JobMatchCounts::plus));
      both = sums;
    }
    return new JobMatchCounts(
        matched + other.matched, held + other.held, untaggable + other.untaggable, both);
  }

  /** One job's counts, as part of those of a generation that is built for a later job too. */
  public JobMatchCounts asEarlier(int job) {
    return new JobMatchCounts(0, 0, 0, Map.of(job, this));
  }

  /** That job's part of these counts, which are that generation's. */
  public JobMatchCounts of(JobRecord job, ForestGeneration generation) {
    return job.number() == generation.jobsThrough()
        ? new JobMatchCounts(matched, held, untaggable)
        : earlier.getOrDefault(job.number(), NONE);
  }

  /** The links that the job removes, if it is a cut. */
  public long dropped() {
    return matched - held;
  }
}
