package io.ringstream.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.controller.protocol.NodeReport;
import java.util.List;
import org.junit.jupiter.api.Test;

class DiskReporterTest {
  private NodeReport.Disk disk = measured();
  private final DiskReporter reporter = new DiskReporter(() -> disk);

  @Test
  void aReportNamesNoLinksThatItsMeasurementMayHaveMissed() {
    var before = new NodeReport.ShardSize(0, 1, 10, 0);
    reporter.report(() -> List.of(before));
    disk = measured();

    assertThat(reporter.report(() -> List.of(new NodeReport.ShardSize(0, 2, 20, 0))).shards())
        .containsExactly(before);
  }

  private static NodeReport.Disk measured() {
    return new NodeReport.Disk(0.5, false, 100, 20, List.of());
  }
}
