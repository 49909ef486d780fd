package io.ringstream.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.controller.protocol.NodeReport;
import java.util.List;
import org.junit.jupiter.api.Test;

class LocalDiskRoomTest {
  private NodeReport.Disk disk = measured();
  private final LocalDiskRoom room = new LocalDiskRoom(() -> disk);

  @Test
  void writesBetweenTwoMeasurementsShareTheRoomAndLeaveHalfTheMargin() {
    assertThat(room.tryTake(60)).isTrue();
    assertThat(room.tryTake(31)).isFalse();

    disk = measured();
    assertThat(room.tryTake(31)).isTrue();
  }

  @Test
  void aReportNamesNoLinksThatItsMeasurementMayHaveMissed() {
    var before = new NodeReport.ShardSize(0, 1, 10, 0);
    room.report(() -> List.of(before));
    disk = measured();

    assertThat(room.report(() -> List.of(new NodeReport.ShardSize(0, 2, 20, 0))).shards())
        .containsExactly(before);
  }

  private static NodeReport.Disk measured() {
    return new NodeReport.Disk(0.5, false, 100, 20, List.of());
  }
}
