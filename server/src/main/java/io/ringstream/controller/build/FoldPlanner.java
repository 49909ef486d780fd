package io.ringstream.controller.build;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Sets;
import io.ringstream.api.Job;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.DirectoryAssignment;
import io.ringstream.metadata.ForestBase;
import io.ringstream.metadata.ForestGeneration;
import io.ringstream.metadata.JobQueue;
import io.ringstream.metadata.JobRecord;
import io.ringstream.metadata.TableFold;
import io.ringstream.platform.codec.FeatureLevels;
import io.ringstream.predicate.Formula;
import io.ringstream.predicate.eval.Reach;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a new base keeps a table of pairs, and whether it starts from the last one.
 *
 * @param foldEvery the least time from one build to a fold, or null if no base is to have a table
 */
public record FoldPlanner(@Nullable Duration foldEvery) {
  boolean isFoldDue(long millisSinceBuild) {
    return foldEvery != null && millisSinceBuild >= foldEvery.toMillis();
  }

  boolean mayKeepTable(ClusterMetadata metadata) {
    return foldEvery != null
        && metadata.featureLevel() >= FeatureLevels.THIRD
        && metadata.inheritance().migration().areLinksFinal();
  }

  /** The new generation, with a base to build from the links before those positions. */
  ForestGeneration plan(ClusterMetadata metadata, ForestGeneration next, long[] positions) {
    // While no forest answers, the quickest build is the right one.
    return !next.isOfView() && mayKeepTable(metadata) && !metadata.isReplacingForest()
        ? withTable(metadata, next, positions)
        : withoutTable(next, positions);
  }

  static ForestGeneration withoutTable(ForestGeneration next, long[] positions) {
    return next.with(next.directory().withBase(ForestBase.unbuilt(positions)));
  }

  /** The same with a table. One that starts from the serving table lies on the same nodes. */
  ForestGeneration withTable(ClusterMetadata metadata, ForestGeneration next, long[] positions) {
    ForestGeneration serving = metadata.forests().serving();
    Optional<Reach> reach = hasUsableTable(metadata) ? reach(metadata, next) : Optional.empty();
    if (reach.isEmpty()) {
      return next.with(
          next.directory().withBase(ForestBase.unbuilt(positions, TableFold.OF_ALL_LINKS)));
    }
    DirectoryAssignment served = serving.directory();
    ForestBase base = requireNonNull(served.base());
    var earlier = new TableFold.Earlier(serving.id(), base.positions(), base.links());
    return next.begunAt(LongStream.of(positions).sum())
        .with(
            next.directory()
                .withBase(ForestBase.unbuilt(positions, new TableFold(earlier, reach.get())))
                .withEras()
                .withPartitions(
                    IntStream.range(0, served.partitions().size())
                        .mapToObj(served::target)
                        .toList()));
  }

  private static boolean hasUsableTable(ClusterMetadata metadata) {
    ForestGeneration serving = metadata.forests().serving();
    DirectoryAssignment directory = serving.directory();
    return directory.fold() != null && !metadata.hasOutgrown(serving);
  }

  /** It covers every link that the generation's jobs count, drop, hide or bring back. */
  private static Optional<Reach> reach(ClusterMetadata metadata, ForestGeneration next) {
    List<JobRecord> jobs = new JobQueue(metadata).waitingFor(next);
    var changes = new ArrayList<Formula>();
    jobs.stream()
        .filter(job -> job.kind() != Job.Kind.UNMUTE)
        .forEach(job -> changes.add(job.spec().formula()));
    // A cut of false is how to have the groups worked out again from all links.
    if (changes.contains(new Formula.Constant(false))) {
      return Optional.empty();
    }
    changes.addAll(
        Sets.symmetricDifference(
            mutesOf(metadata, metadata.forests().serving()), mutesOf(metadata, next)));
    return Reach.of(new Formula.Or(changes));
  }

  private static Set<Formula> mutesOf(ClusterMetadata metadata, ForestGeneration generation) {
    return metadata.mutes(generation.jobsThrough()).stream()
        .map(mute -> mute.spec().formula())
        .collect(Collectors.toCollection(LinkedHashSet::new));
  }
}
