package io.ringstream.metadata;

import static java.util.Objects.requireNonNull;

import io.ringstream.predicate.Formula;
import io.ringstream.predicate.eval.LinkPredicate;
import java.util.List;

/** A view's predicate, compiled with one value of {@code now}. */
public record ViewSelection(Formula formula, long nowMillis) {
  /** The numbers of those jobs that could add a link to the view, or take one out. */
  public List<Integer> mayBeChangedBy(List<JobRecord> jobs) {
    return jobs.stream().filter(this::mayBeChangedBy).map(JobRecord::number).toList();
  }

  boolean mayBeChangedBy(JobRecord job) {
    return switch (job.kind()) {
      case CUT -> true;
      case TAGGING -> LinkPredicate.mayDependOnTag(formula, requireNonNull(job.spec().tag()));
      case MUTE, UNMUTE -> false;
    };
  }
}
