package io.ringstream.controller.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.controller.protocol.ControllerMessages.ReportShardProgress;
import io.ringstream.controller.protocol.DiskDemand;
import io.ringstream.platform.raft.LogEntryId;
import org.junit.jupiter.api.Test;

class ShardProgressTest {
  /** Both disks with the first leader's last links went back before anyone had heard of them. */
  @Test
  void aLateReportOfADeadLeaderClaimsNoPositionsThatItsSuccessorHasYetToFill() {
    var late =
        new ReportShardProgress(0, 0, 500, 0, new LogEntryId(1, 9), 0, 0, DiskDemand.NONE, null);
    var successor =
        new ReportShardProgress(1, 0, 100, 0, new LogEntryId(2, 6), 0, 0, DiskDemand.NONE, null);

    assertThat(ShardProgress.NONE.with(successor).with(late).end()).isEqualTo(100);
  }
}
