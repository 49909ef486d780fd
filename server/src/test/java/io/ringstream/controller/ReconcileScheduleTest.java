package io.ringstream.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.api.Status;
import io.ringstream.controller.protocol.ControllerMessages.ClockReading;
import io.ringstream.controller.protocol.ControllerMessages.Heartbeat;
import io.ringstream.controller.protocol.NodeReport;
import io.ringstream.controller.state.HeadReportTracker;
import io.ringstream.controller.state.NodeLiveness;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.TestMetadata;
import java.util.List;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;

class ReconcileScheduleTest {
  private static final int NOBODY = -1;

  private long nowMillis;
  private final LongSupplier clock = () -> nowMillis;
  private final NodeLiveness liveness = new NodeLiveness(clock);
  private final ReconcileSchedule schedule =
      new ReconcileSchedule(liveness, new HeadReportTracker(clock), new BuildPace(clock), clock);
  private ClusterMetadata metadata = TestMetadata.founding(ClusterMetadata.LARGE_FROM_WORKERS);
  private int silent = NOBODY;
  private int stopping = NOBODY;

  @Test
  void aCalmClusterReconcilesTwiceASecondThoughItsGaugesMove() {
    assertThat(turnsIn(20)).isEqualTo(4);
  }

  @Test
  void aSmallClusterReconcilesAllTheTime() {
    metadata = TestMetadata.founding(5);

    assertThat(turnsIn(20)).isEqualTo(20);
  }

  @Test
  void newsInAHeartbeatOrInTheMetadataIsActedOnInTheNextRound() {
    turnsIn(2);
    stopping = 7;
    assertThat(turnsIn(1)).isOne();
    assertThat(turnsIn(1)).isZero();

    metadata = metadata.withStopping(List.of(7));
    assertThat(turnsIn(1)).isOne();
  }

  @Test
  void aSilentNodeEndsTheCalm() {
    turnsIn(1);
    silent = 7;
    turnsIn(5);

    assertThat(turnsIn(20)).isEqualTo(20);
  }

  /** The rounds are 100 ms apart. */
  private int turnsIn(int rounds) {
    int turns = 0;
    for (int round = 0; round < rounds; round++) {
      nowMillis += 100;
      metadata.membership().memberIds().stream().filter(node -> node != silent).forEach(this::beat);
      turns += schedule.takeTurn(metadata) ? 1 : 0;
    }
    return turns;
  }

  private void beat(int node) {
    var disk = new NodeReport.Disk(nowMillis / 1e6, false);
    var report =
        new NodeReport(1, 1, disk, 100, 0, List.of(), List.of(), List.of(), Status.Delays.NONE);
    liveness.heard(node, report);
    schedule.heard(
        new Heartbeat(
            metadata.membership().member(node).orElseThrow(),
            0,
            report,
            new ClockReading(nowMillis, nowMillis, true),
            false,
            null,
            "",
            node == stopping,
            0),
        metadata);
  }
}
