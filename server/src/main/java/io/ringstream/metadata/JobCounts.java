package io.ringstream.metadata;

import com.fasterxml.jackson.annotation.JsonCreator;
import java.util.List;

/**
 * What the last job of a generation found in a range of links. The shards count, the feed and the
 * ring add the counts up, and the controller reads the sum from a checkpoint.
 *
 * @param matched the links in the job's scope that its predicate is true of
 * @param held those of them that a cut spares because of a hold
 * @param untaggable those of them that have too many tags for a tagging to add another
 */
public record JobCounts(long matched, long held, long untaggable) {
  public static final JobCounts NONE = new JobCounts(0, 0, 0);

  /** Version 0.1 had no holds, and stored only the number of dropped links. */
  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  static JobCounts ofDropped(long dropped) {
    return new JobCounts(dropped, 0, 0);
  }

  public static JobCounts sum(List<JobCounts> parts) {
    return parts.stream().reduce(NONE, JobCounts::plus);
  }

  public JobCounts plus(JobCounts other) {
    return new JobCounts(matched + other.matched, held + other.held, untaggable + other.untaggable);
  }

  /** The links that the job removes, if it is a cut. */
  public long dropped() {
    return matched - held;
  }
}
