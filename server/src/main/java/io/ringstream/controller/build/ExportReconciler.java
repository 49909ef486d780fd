package io.ringstream.controller.build;

import com.google.common.primitives.Longs;
import io.ringstream.controller.state.NextControllerState;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.FeedCursor;
import io.ringstream.metadata.Forest;
import io.ringstream.metadata.ForestGeneration;
import io.ringstream.metadata.GenerationPurpose;
import io.ringstream.metadata.StoredExport;
import io.ringstream.metadata.StoredExport.Attempt;
import io.ringstream.metadata.StoredExport.Phase;
import java.util.Optional;

/**
 * Builds one export at a time. A build takes the memory of the main forest's next generation, so it
 * gives way to that. Its result counts only if the graph has done nothing but grow meanwhile.
 */
public record ExportReconciler(BuildReconciler builds) {
  private static final int MAX_RESTARTS = 3;

  /** It must come after whatever starts or ends a generation. */
  public void reconcile(NextControllerState pendingState) {
    for (StoredExport export : pendingState.metadata().forests().exports()) {
      ClusterMetadata metadata = pendingState.metadata();
      if (export.phase() == Phase.BUILDING) {
        afterBuilding(metadata, export).ifPresent(next -> pendingState.revise(metadata.with(next)));
      } else if (export.phase() == Phase.WAITING) {
        begin(pendingState, export);
      }
    }
  }

  private static void begin(NextControllerState pendingState, StoredExport export) {
    ClusterMetadata metadata = pendingState.metadata();
    Forest forest = metadata.forests().byView().get(export.forest());
    ForestGeneration source = forest == null ? null : forest.serving();
    if (forest == null
        || (source == null && metadata.forests().view(export.forest()).failure() != null)) {
      pendingState.revise(metadata.with(export.failed("Its view has failed, or was deleted.")));
    } else if (source != null && source.isLaidOut() && mayBegin(pendingState)) {
      var start =
          new FeedCursor(
              pendingState.nextWatermark(),
              FeedCursor.Edition.of(metadata, source),
              Longs.asList(pendingState.positions()),
              null);
      long build = metadata.forests().lastGenerationId() + 1;
      pendingState.revise(
          metadata.with(export.in(Phase.BUILDING, new Attempt(build, source.id(), start, 0, 0))));
    }
  }

  /** While the rings are frozen, a switch has reserved a watermark below any new one. */
  private static boolean mayBegin(NextControllerState pendingState) {
    ClusterMetadata metadata = pendingState.metadata();
    return metadata.forests().building() == null
        && metadata.forests().exporting().isEmpty()
        && metadata.jobs().current().isEmpty()
        && metadata.inheritance().migration().areLinksFinal()
        && pendingState.freeze() == null;
  }

  private Optional<StoredExport> afterBuilding(ClusterMetadata metadata, StoredExport export) {
    Attempt attempt = export.begun();
    ForestGeneration next = metadata.forests().building();
    if (attempt.start().hasExpired(metadata)
        || (next != null && GenerationPurpose.of(next, metadata) == GenerationPurpose.FOR_JOBS)) {
      return Optional.of(
          export.restarts() < MAX_RESTARTS
              ? export.restarted()
              : export.failed(
                  "Jobs or refreshes made it begin again %d times. Order it when fewer are due."
                      .formatted(MAX_RESTARTS)));
    }
    ForestGeneration build = metadata.forests().build(attempt.build()).orElse(null);
    if (build == null) {
      return Optional.of(export.in(Phase.WAITING, null));
    }
    return builds
        .nodeWithoutRoom(build)
        .map(
            node -> export.failed("The disk of node " + node + " has no room for its spill files."))
        .or(
            () ->
                builds
                    .exported(build)
                    .map(
                        done ->
                            export.in(
                                Phase.WRITTEN,
                                new Attempt(
                                    attempt.build(),
                                    attempt.source(),
                                    attempt.start(),
                                    done.digest(),
                                    done.entities()))));
  }
}
