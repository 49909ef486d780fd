package io.ringstream.controller.job;

import io.ringstream.api.Job;
import io.ringstream.controller.protocol.ControllerMessages.SubmitJob;
import io.ringstream.controller.state.NextControllerState;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.JobSpec;
import io.ringstream.metadata.NameDoubt;
import io.ringstream.metadata.StoredPolicy;
import io.ringstream.predicate.Formula;
import io.ringstream.service.Author;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.stream.Stream;

/** Keeps the links of each {@link NameDoubt} from cuts, until an admin ends that doubt. */
final class DoubtfulLinks {
  private DoubtfulLinks() {}

  /** The node that compiled a cut may have had older metadata, or run an earlier release. */
  static JobSpec sparedBy(SubmitJob request, ClusterMetadata metadata) {
    JobSpec spec = request.spec();
    if (spec.kind() != Job.Kind.CUT) {
      return spec;
    }
    int level = metadata.featureLevel();
    Stream<StoredPolicy> policy = Stream.ofNullable(request.decision()).map(it -> it.policy());
    List<Formula> inDoubt =
        Stream.concat(
                metadata.retention().holds().values().stream()
                    .flatMap(it -> Stream.ofNullable(it.atLevel(level).doubt())),
                policy.flatMap(it -> Stream.ofNullable(it.atLevel(level).doubt())))
            .map(NameDoubt::links)
            .toList();
    var kept = new LinkedHashSet<Formula>();
    spec.pinnedHeld()
        .ifPresent(it -> kept.addAll(it instanceof Formula.Or or ? or.operands() : List.of(it)));
    return kept.addAll(inDoubt) ? spec.sparing(new Formula.Or(List.copyOf(kept))) : spec;
  }

  /**
   * Whether setting something as it stands confirms it. A retry does not, nor a request without a
   * revision, since either may have been written before the names changed.
   */
  static boolean areConfirmedBy(Author author, NextControllerState pendingState) {
    return (author.fence() == null || author.precondition() == null)
        ? !author.lacksRevision()
        : pendingState
            .revisions()
            .isUnchangedSince(author.fence().subject(), author.precondition().revision());
  }
}
