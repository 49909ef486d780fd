package io.ringstream.controller.job;

import static java.util.Objects.requireNonNull;

import io.ringstream.api.Code;
import io.ringstream.api.Refusal;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.Forest;
import io.ringstream.metadata.ForestGeneration;
import io.ringstream.metadata.JobQueue;
import io.ringstream.metadata.JobRecord;
import io.ringstream.metadata.LaterTaggings;
import io.ringstream.platform.codec.FeatureLevels;
import io.ringstream.predicate.eval.LinkPredicate;
import io.ringstream.predicate.eval.TagEffect;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Makes an unfinished cut spare the links that a later tagging protects from it. What was built for
 * the cut is then wrong, and is built again. That happens once for each cut, so that taggings
 * cannot keep it from ending.
 */
final class CutDelays {
  /** A cut's predicate runs again after each of them. */
  static final int MAX_HEEDED = 64;

  private CutDelays() {}

  /**
   * Returns the metadata in which the unfinished cuts heed its newest job, a tagging.
   *
   * @throws Refusal if a cut that the tagging protects links from cannot heed it
   */
  static ClusterMetadata heeding(ClusterMetadata before, JobRecord tagging) {
    ClusterMetadata metadata = before;
    for (JobRecord cut : new JobQueue(before).unfinishedCuts()) {
      if (protects(tagging, cut)) {
        LaterTaggings earlier = cut.spec().heeded();
        boolean delays = applies(before.forests().building(), cut);
        var later = new LaterTaggings(toHeed(before, cut), delays || earlier.hasDelayed());
        if (before.featureLevel() < FeatureLevels.THIRD) {
          throw refusal(cut, tagging, "cannot heed a later tagging until the upgrade is finalized");
        } else if (delays && earlier.hasDelayed()) {
          throw refusal(cut, tagging, "has already been delayed once for a tagging");
        } else if (later.taggings().size() > MAX_HEEDED) {
          throw refusal(cut, tagging, "heeds " + MAX_HEEDED + " later taggings already");
        } else if (readsMissingTag(before, cut, later)) {
          throw refusal(cut, tagging, "heeds an abandoned tagging whose tag this one reads");
        }
        metadata = withoutBuildsOf(cut, metadata.with(cut.with(cut.spec().heeding(later))));
      }
    }
    return metadata;
  }

  /** A controller of an earlier release accepted taggings without telling the cuts before them. */
  static Optional<JobRecord.Failed> failure(ClusterMetadata metadata, JobRecord cut) {
    return new JobQueue(metadata)
        .taggingsAfter(cut).stream()
            .filter(tagging -> !cut.spec().heeded().contains(tagging.number()))
            .filter(tagging -> new JobQueue(metadata).unfinishedCuts().contains(cut))
            .filter(tagging -> protects(tagging, cut))
            .findFirst()
            .map(
                tagging ->
                    new JobRecord.Failed(
                        "It might drop links that the later tagging %s protects. Nothing was changed: order it again."
                            .formatted(tagging.spec().id())));
  }

  /**
   * Those that may protect links from the cut, and those whose tags one of these reads. A tagging
   * that is heeded stays so, also if it has been cancelled or has failed.
   */
  private static List<LaterTaggings.Tagging> toHeed(ClusterMetadata metadata, JobRecord cut) {
    var heeded = new TreeMap<Integer, LaterTaggings.Tagging>();
    cut.spec().heeded().taggings().forEach(tagging -> heeded.put(tagging.number(), tagging));
    for (JobRecord job : new JobQueue(metadata).taggingsAfter(cut).reversed()) {
      String tag = requireNonNull(job.spec().tag());
      if (protects(job, cut) || isReadBy(heeded.tailMap(job.number(), false).values(), tag)) {
        heeded.put(
            job.number(),
            new LaterTaggings.Tagging(job.number(), job.spec().id(), tag, job.spec().formula()));
      }
    }
    return List.copyOf(heeded.values());
  }

  /**
   * Whether the cut would misjudge which links a newly heeded tagging selects, because it counts on
   * another tag that was never added.
   */
  private static boolean readsMissingTag(
      ClusterMetadata metadata, JobRecord cut, LaterTaggings later) {
    List<Integer> standing =
        new JobQueue(metadata).taggingsAfter(cut).stream().map(JobRecord::number).toList();
    return later.taggings().stream()
        .filter(ended -> !standing.contains(ended.number()))
        .anyMatch(
            ended ->
                isReadBy(
                    later.taggings().stream()
                        .filter(it -> !cut.spec().heeded().contains(it.number()))
                        .filter(it -> it.number() > ended.number() && !it.tag().equals(ended.tag()))
                        .toList(),
                    ended.tag()));
  }

  private static boolean isReadBy(Collection<LaterTaggings.Tagging> taggings, String tag) {
    return taggings.stream().anyMatch(later -> LinkPredicate.mayDependOnTag(later.where(), tag));
  }

  private static boolean protects(JobRecord tagging, JobRecord cut) {
    return TagEffect.of(cut.spec().drops(), requireNonNull(tagging.spec().tag())).mayRemove();
  }

  private static ClusterMetadata withoutBuildsOf(JobRecord cut, ClusterMetadata before) {
    ClusterMetadata metadata =
        applies(before.forests().building(), cut)
            ? before.withGenerations(before.forests().serving(), null)
            : before;
    for (String view : before.forests().views().keySet()) {
      Forest forest = before.forests().forest(view);
      if (applies(forest.building(), cut)) {
        metadata = metadata.withForest(view, forest.withBuilding(null));
      }
    }
    return metadata;
  }

  private static boolean applies(@Nullable ForestGeneration generation, JobRecord cut) {
    return generation != null && cut.number() <= generation.jobsThrough();
  }

  private static Refusal refusal(JobRecord cut, JobRecord tagging, String why) {
    return new Refusal(
        Code.CONFLICT,
        "Nothing was tagged, and the cut %s may drop these links: it spares the tag \"%s\", but %s. To save them, an admin must cancel that cut or set a hold now. Otherwise order the tagging again when the cut has ended."
            .formatted(cut.spec().id(), tagging.spec().tag(), why));
  }
}
