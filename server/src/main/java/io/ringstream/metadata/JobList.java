package io.ringstream.metadata;

import io.ringstream.api.Job;
import io.ringstream.platform.rpc.RpcException;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The cuts, mutes and taggings that the metadata still has.
 *
 * @param all by number: all after the retired ones, and the few of those that still matter
 * @param retired how many of the first jobs every member has purged and has in its archive
 * @param failedTaggings the numbers of those that nobody has ordered again or dismissed yet
 * @param retiredFailures those of them that an earlier release had retired, in a short form
 */
public record JobList(
    List<JobRecord> all,
    int retired,
    List<Integer> failedTaggings,
    List<JobRecord> retiredFailures) {

  /** How many jobs have ever been submitted, which is the number of the last. */
  public int placed() {
    return all.isEmpty() ? retired : Math.max(retired, all.getLast().number());
  }

  /** The jobs numbered above {@code after}, up to {@code through}, that the metadata still has. */
  public List<JobRecord> between(int after, int through) {
    return all.stream().filter(job -> job.number() > after && job.number() <= through).toList();
  }

  /** The oldest job that has not ended. */
  public Optional<JobRecord> current() {
    return all.stream().filter(job -> !job.hasEnded()).findFirst();
  }

  /** How many of the first jobs have ended, one way or another. */
  public int ended() {
    return jobsBefore(job -> !job.hasEnded());
  }

  /**
   * How many of the first jobs had ended by that watermark, which this metadata must have seen.
   * Later taggings may be in effect too; see {@link AppliedJobs}.
   *
   * @throws RpcException if a retired job took effect after that watermark; see {@link #cutAfter}
   */
  public int inEffectAt(long watermark) {
    int count =
        jobsBefore(
            job ->
                !job.hasEnded()
                    || (job.state() instanceof JobRecord.Done done
                        && done.watermark() > watermark));
    if (count < retired) {
      throw RpcException.declined("too many jobs have taken effect since watermark " + watermark);
    }
    return count;
  }

  private int jobsBefore(Predicate<JobRecord> first) {
    return all.stream()
        .filter(first)
        .mapToInt(job -> job.number() - 1)
        .findFirst()
        .orElseGet(this::placed);
  }

  /**
   * The first cut that took effect after that watermark. No answer may be from before one, even if
   * it dropped nothing. A replica purges only cuts that its metadata has as done, so whoever has
   * read links for that watermark asks this afterwards. A retired job of any kind counts as a cut,
   * because links can no longer be read as they were before it.
   */
  public Optional<JobRecord> cutAfter(long watermark) {
    return firstAfter(watermark, job -> job.kind() == Job.Kind.CUT);
  }

  /** The same for a count or a copy of the links, which a cut that dropped nothing leaves true. */
  public Optional<JobRecord> dropAfter(long watermark) {
    return firstAfter(watermark, JobRecord::endsEarlierReads);
  }

  private Optional<JobRecord> firstAfter(long watermark, Predicate<JobRecord> matters) {
    return all.stream()
        .filter(
            job ->
                (matters.test(job) || job.number() <= retired)
                    && job.state() instanceof JobRecord.Done done
                    && done.watermark() > watermark)
        .findFirst();
  }

  /** The number of the last cut that has been declared purged, or else 0. */
  public int lastPurgedCut() {
    return all.reversed().stream()
        .filter(job -> job.state() instanceof JobRecord.Done done && done.purged())
        .mapToInt(JobRecord::number)
        .findFirst()
        .orElse(0);
  }

  /** How many of the first jobs will never change again. */
  public int settled() {
    return jobsBefore(job -> !job.isSettled());
  }

  /** How far the shard had got at the scope of the last retired job that took effect. */
  public long retiredEnd(int shard) {
    return lastDone(retired).map(job -> job.end(shard)).orElse(0L);
  }

  Optional<JobRecord> lastDone(int through) {
    return between(0, through).reversed().stream().filter(JobRecord::counts).findFirst();
  }

  /** The latest cuts that the policy of that name, or an earlier one, has submitted. */
  public List<JobRecord> cutsOfPolicy(String name) {
    String author = StoredPolicy.author(name);
    return all.stream().filter(job -> job.spec().by().equals(author)).toList();
  }

  /** The jobs that {@link #failedTaggings} names. */
  public List<JobRecord> standingFailures() {
    return Stream.concat(retiredFailures.stream(), all.stream())
        .filter(job -> failedTaggings.contains(job.number()))
        .toList();
  }
}
