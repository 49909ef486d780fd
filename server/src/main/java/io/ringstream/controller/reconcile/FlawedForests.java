package io.ringstream.controller.reconcile;

import io.ringstream.controller.protocol.ControllerMessages.ReportContradiction;
import io.ringstream.controller.state.AuditEntryBuilder;
import io.ringstream.controller.state.NextControllerState;
import io.ringstream.controller.view.ViewReconciler;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.Forest;
import io.ringstream.metadata.ForestFlaw;
import io.ringstream.metadata.ForestGeneration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Marks or gives up the generations whose groups may be wrong. {@link ForestRebuilder} and {@link
 * ViewReconciler} then build them again. See journal/forests-that-cannot-be-trusted.md.
 */
public final class FlawedForests {
  private static final Logger LOG = LoggerFactory.getLogger(FlawedForests.class);

  private FlawedForests() {}

  /** For the finalize that leaves the third feature level. Only a ring can have gone wrong. */
  public static ClusterMetadata markAll(ClusterMetadata metadata) {
    ClusterMetadata marked = metadata;
    for (ForestGeneration generation : metadata.forests().generations()) {
      if (generation.isLaidOut()) {
        marked = marked.with(generation.with(ForestFlaw.OF_EARLIER_RELEASE));
      }
    }
    return marked;
  }

  /** From this round on, that generation gives no answer and takes over from no other. */
  public static void discard(NextControllerState pendingState, ReportContradiction report) {
    ClusterMetadata metadata = pendingState.metadata();
    ForestGeneration wrong = metadata.forests().generation(report.generation()).orElse(null);
    if (wrong == null) {
      return;
    }
    LOG.error(
        "Generation {} contradicts itself, so it is given up and built again: {}",
        wrong.id(),
        report.what());
    pendingState
        .audit()
        .record(
            AuditEntryBuilder.CLUSTER,
            "forest.discarded",
            Long.toString(wrong.id()),
            "%s contradicted itself, so earlier answers may have been wrong: %s."
                .formatted(
                    wrong.isOfView() ? "The view " + wrong.forestId() : "The main forest",
                    report.what()));
    boolean serves = metadata.forests().serves(wrong);
    Forest forest = metadata.forests().forest(wrong.forestId());
    if (wrong.isOfView() && (serves || forest.serving() == null)) {
      ViewReconciler.discard(pendingState, wrong.forestId());
    } else if (wrong.isOfView()) {
      pendingState.revise(metadata.withForest(wrong.forestId(), forest.withBuilding(null)));
    } else if (serves) {
      ClusterMetadata next = metadata.withDiscardedForest();
      pendingState.revise(next.with(next.forests().serving().with(ForestFlaw.CONTRADICTED_ITSELF)));
    } else {
      pendingState.revise(metadata.building(wrong.jobsThrough()));
    }
  }
}
