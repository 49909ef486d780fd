package io.ringstream.controller.build;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.KnownBug;
import io.ringstream.api.GraphExport;
import io.ringstream.controller.state.ControllerState;
import io.ringstream.controller.state.NextControllerState;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.FeedCursor;
import io.ringstream.metadata.StoredExport;
import io.ringstream.metadata.StoredExport.Attempt;
import io.ringstream.metadata.StoredExport.Phase;
import io.ringstream.metadata.TestMetadata;
import io.ringstream.watch.WatchState;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class ExportReconcilerTest {
  @Test
  @ExpectedToFail(
      value = "An export fails if it must begin again a fourth time",
      withExceptions = KnownBug.class)
  void anExportOutlastsTheJobsThatInterruptIt() {
    var export =
        new StoredExport(
            "e", "file:///lake", null, GraphExport.Format.CSV, "ann", Phase.WAITING, 0, null, null);
    for (int job = 0; job < 3; job++) {
      export = interruptedByAJob(export);
      assertThat(export.phase()).isEqualTo(Phase.WAITING);
    }

    StoredExport last = interruptedByAJob(export);

    KnownBug.showsIn(
        () -> assertThat(last.phase()).as("%s", last.problem()).isEqualTo(Phase.WAITING));
  }

  private static StoredExport interruptedByAJob(StoredExport export) {
    ClusterMetadata idle = TestMetadata.founding(1);
    var start = new FeedCursor(1, null, List.of(0L), null);
    var attempt = new Attempt(100, idle.forests().serving().id(), start, 0, 0);
    ClusterMetadata busy =
        idle.building(1).withExports(List.of(export.in(Phase.BUILDING, attempt)));
    var pendingState =
        new NextControllerState(
            new ControllerState(
                1, busy, ControllerState.Ledger.empty(1), List.of(), WatchState.EMPTY));

    new ExportReconciler(null).reconcile(pendingState);

    return pendingState.metadata().forests().exports().getFirst();
  }
}
