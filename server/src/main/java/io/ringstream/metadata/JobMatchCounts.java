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
public record JobMatchCounts(long matched, long held, long untaggable) {
  public static final JobMatchCounts NONE = new JobMatchCounts(0, 0, 0);

  /** Version 0.1 had no holds, and stored only the number of dropped links. */
  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  static JobMatchCounts ofDropped(long dropped) {
    return new JobMatchCounts(dropped, 0, 0);
  }

  public static JobMatchCounts sum(List<JobMatchCounts> parts) {
    return parts.stream().reduce(NONE, JobMatchCounts::plus);
  }

  public JobMatchCounts plus(JobMatchCounts other) {
    return new JobMatchCounts(
        matched + other.matched, held + other.held, untaggable + other.untaggable);
  }

  /** The links that the job removes, if it is a cut. */
  public long dropped() {
    return matched - held;
  }
}
