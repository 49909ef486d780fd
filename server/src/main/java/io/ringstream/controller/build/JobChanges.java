package io.ringstream.controller.build;

import com.google.common.collect.Sets;
import io.ringstream.api.Job;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.ForestGeneration;
import io.ringstream.metadata.JobQueue;
import io.ringstream.predicate.Formula;
import io.ringstream.predicate.eval.LinkPredicate;
import io.ringstream.predicate.eval.Reach;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Every link that the jobs of a generation count, drop, hide or bring back is within a known reach,
 * or matches one of some formulas.
 *
 * @param others they read no tags, so they match the same links before and after any job
 */
record JobChanges(Reach known, List<Formula> others) {
  /** Empty if the generation must be built from all links. */
  static Optional<JobChanges> of(ClusterMetadata metadata, ForestGeneration next) {
    var changes = new LinkedHashSet<Formula>();
    new JobQueue(metadata)
        .waitingFor(next).stream()
            .filter(job -> job.kind() != Job.Kind.UNMUTE)
            .forEach(job -> changes.add(job.spec().formula()));
    // A cut of false is how to have the groups worked out again from all links.
    if (changes.contains(new Formula.Constant(false))) {
      return Optional.empty();
    }
    changes.addAll(
        Sets.symmetricDifference(
            mutesOf(metadata, metadata.forests().serving()), mutesOf(metadata, next)));
    var bounded = new ArrayList<Formula>();
    var others = new ArrayList<Formula>();
    for (Formula change : changes) {
      if (Reach.of(change).isPresent()) {
        bounded.add(change);
      } else {
        others.add(withoutTags(change));
      }
    }
    return Reach.of(new Formula.Or(bounded))
        .filter(_ -> !others.contains(new Formula.Constant(true)))
        .map(known -> new JobChanges(known, others));
  }

  /** True of at least the links that the formula is, whatever their tags. */
  private static Formula withoutTags(Formula formula) {
    List<Formula> parts =
        formula instanceof Formula.And(List<Formula> all) ? all : List.of(formula);
    List<Formula> rest = parts.stream().filter(it -> !LinkPredicate.of(it).readsTags()).toList();
    return switch (rest.size()) {
      case 0 -> new Formula.Constant(true);
      case 1 -> rest.getFirst();
      default -> new Formula.And(rest);
    };
  }

  private static Set<Formula> mutesOf(ClusterMetadata metadata, ForestGeneration generation) {
    return metadata.mutes(generation.jobsThrough()).stream()
        .map(mute -> mute.spec().formula())
        .collect(Collectors.toCollection(LinkedHashSet::new));
  }
}
