package io.ringstream.metadata;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * An incremental update for a node that has an earlier metadata version. It leaves out the settled
 * jobs that the node has.
 *
 * @param jobsLeftOut the jobs up to this number are left out
 * @param stillNeeded the numbers of those of them that are retired, and are still in the metadata
 * @param partial it is only a page of settled jobs, and the node must not act on its metadata
 */
public record MetadataUpdate(
    @JsonProperty("plan") ClusterMetadata metadata,
    @JsonProperty("ordersLeftOut") int jobsLeftOut,
    List<Integer> stillNeeded,
    boolean partial) {
  private static final long PAGE_BYTES = 1 << 20;

  public static MetadataUpdate of(ClusterMetadata metadata, int settledJobsKnown) {
    int leftOut = Math.min(settledJobsKnown, metadata.settledJobs());
    return with(metadata, leftOut, metadata.jobs(leftOut, metadata.placedJobs()), false);
  }

  /**
   * Returns one page of an update, for a node that may lack more jobs than one message holds, as a
   * new one does.
   */
  public static MetadataUpdate page(ClusterMetadata metadata, int settledJobsKnown) {
    List<JobRecord> missed = metadata.jobs(settledJobsKnown, metadata.settledJobs());
    List<JobRecord> next = JobRecord.asManyAsFit(missed, PAGE_BYTES, JobRecord::bytes);
    return next.size() == missed.size()
        ? of(metadata, settledJobsKnown)
        : with(metadata, settledJobsKnown, next, true);
  }

  private static MetadataUpdate with(
      ClusterMetadata metadata, int leftOut, List<JobRecord> jobs, boolean partial) {
    List<Integer> stillNeeded =
        metadata.jobs(0, Math.min(leftOut, metadata.retiredJobs())).stream()
            .map(JobRecord::number)
            .toList();
    return new MetadataUpdate(metadata.withJobs(jobs), leftOut, stillNeeded, partial);
  }

  /** The whole metadata, unless {@code earlier} lacks a job that is left out. */
  public Optional<ClusterMetadata> applyTo(List<JobRecord> earlier) {
    int retired = metadata.retiredJobs();
    Set<Integer> needed = Set.copyOf(stillNeeded);
    List<JobRecord> settled =
        earlier.stream()
            .filter(job -> job.number() <= jobsLeftOut)
            .filter(job -> job.number() > retired || needed.contains(job.number()))
            .toList();
    return settled.size() == needed.size() + Math.max(0, jobsLeftOut - retired)
        ? Optional.of(
            metadata.withJobs(Stream.concat(settled.stream(), metadata.jobs().stream()).toList()))
        : Optional.empty();
  }
}
