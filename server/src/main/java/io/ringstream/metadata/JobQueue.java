package io.ringstream.metadata;

import io.ringstream.api.Job;
import io.ringstream.api.Policy;
import io.ringstream.platform.codec.FeatureLevels;
import io.ringstream.predicate.Formula;
import io.ringstream.predicate.eval.LinkPredicate;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Which of the unfinished jobs may run now, and which may share a build.
 *
 * <p>Jobs are always applied to a link in the order of their numbers. They take effect in that
 * order too, except that a tagging that changes no forest does not wait for earlier cuts and mutes.
 */
public record JobQueue(ClusterMetadata metadata) {
  /** The oldest unfinished tagging, if it only has to count its links. */
  public Optional<JobRecord> nextToCount() {
    return unfinished()
        .filter(job -> job.kind() == Job.Kind.TAGGING)
        .findFirst()
        .filter(tagging -> !needsForest(tagging))
        .filter(
            tagging -> tagging.number() == metadata.jobs().ended() + 1 || !mayChangeAView(tagging));
  }

  /**
   * The oldest unfinished job, if it is a cut that needs no build in case it drops no link. A cut
   * of {@code false} always builds: that is how to have the groups worked out again from all links.
   */
  public Optional<JobRecord> nextToSearch() {
    return metadata
        .jobs()
        .current()
        .filter(job -> job.kind() == Job.Kind.CUT && metadata.featureLevel() >= FeatureLevels.THIRD)
        .filter(cut -> !cut.spec().formula().equals(new Formula.Constant(false)))
        .filter(_ -> metadata.inheritance().migration().areLinksFinal())
        // Each such cut would make the forest's replacement start again.
        .filter(_ -> !metadata.forests().serving().isOfEarlierRelease())
        // A search would see the tags of later taggings, which the cut does not.
        .filter(
            cut ->
                taggingsAfter(cut).isEmpty() || !LinkPredicate.of(cut.spec().drops()).readsTags());
  }

  /** The running jobs for which views are to be built. They will take effect together. */
  public List<JobRecord> nextForViews() {
    ForestGeneration building = metadata.forests().building();
    List<JobRecord> next =
        building == null || metadata.isReplacingForest()
            ? nextToCount().stream().toList()
            : waitingFor(building);
    return next.stream().filter(JobRecord::counts).toList();
  }

  /**
   * The jobs that the next generation is to be built for, oldest first. A build that starts again
   * takes on no new job, or a series of failing jobs could keep its first job from ever ending.
   */
  public List<JobRecord> nextToBuild() {
    var shared = new ArrayList<JobRecord>();
    for (JobRecord job : unfinished().toList()) {
      if (shared.isEmpty() ? !needsForest(job) : !mayJoin(shared, job)) {
        break;
      }
      shared.add(job);
    }
    return shared;
  }

  /** The jobs that take effect when that generation does, oldest first. */
  public List<JobRecord> waitingFor(ForestGeneration generation) {
    return unfinished().filter(job -> job.number() <= generation.jobsThrough()).toList();
  }

  /** The unfinished cuts, other than the upgrade's, which drops nothing. */
  public List<JobRecord> unfinishedCuts() {
    return unfinished()
        .filter(job -> job.kind() == Job.Kind.CUT)
        .filter(cut -> !cut.spec().by().equals(JobSpec.UPGRADE_AUTHOR))
        .toList();
  }

  /** The taggings that were ordered after that job, and have added their tags or still may. */
  public List<JobRecord> taggingsAfter(JobRecord job) {
    return metadata.jobs().between(job.number(), metadata.jobs().placed()).stream()
        .filter(later -> later.kind() == Job.Kind.TAGGING && (later.counts() || !later.hasEnded()))
        .toList();
  }

  private boolean mayChangeAView(JobRecord job) {
    return metadata.forests().views().values().stream()
        .anyMatch(view -> view.failure() == null && view.newest().mayBeChangedBy(job));
  }

  /** A tagging changes the main forest only through a mute that reads tags. */
  private boolean needsForest(JobRecord job) {
    Stream<JobRecord> mutesAhead =
        unfinished().filter(it -> it.kind() == Job.Kind.MUTE && it.number() < job.number());
    return job.kind() != Job.Kind.TAGGING
        || Stream.concat(metadata.mutes(metadata.jobs().ended()).stream(), mutesAhead)
            .anyMatch(mute -> LinkPredicate.of(mute.spec().formula()).readsTags());
  }

  private boolean mayJoin(List<JobRecord> shared, JobRecord job) {
    JobRecord first = shared.getFirst();
    // An earlier cut that drops links cancels aging's cut, so that one waits for the count.
    boolean mayBecomeNeedless =
        agingOf(job).isPresent()
            && shared.stream().anyMatch(earlier -> earlier.kind() == Job.Kind.CUT);
    return onlyRemovesLinks(first)
        && onlyRemovesLinks(job)
        && job.state().equals(first.state())
        && !mayBecomeNeedless;
  }

  /**
   * Watches are checked only before and after a build. Such a job begins no match, so none can come
   * and go in between.
   */
  private static boolean onlyRemovesLinks(JobRecord job) {
    return job.kind() == Job.Kind.CUT || job.kind() == Job.Kind.MUTE;
  }

  /** The aging policy that has ordered that job, if one has. */
  public Optional<Policy.Aging> agingOf(JobRecord job) {
    return metadata.retention().policies().entrySet().stream()
        .filter(policy -> StoredPolicy.author(policy.getKey()).equals(job.spec().by()))
        .map(policy -> policy.getValue().policy())
        .filter(Policy.Aging.class::isInstance)
        .map(Policy.Aging.class::cast)
        .findFirst();
  }

  private Stream<JobRecord> unfinished() {
    return metadata.jobs().all().stream().filter(job -> !job.hasEnded());
  }
}
