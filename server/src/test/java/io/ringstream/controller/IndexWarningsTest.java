package io.ringstream.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.controller.protocol.NodeReport.ReplicaStatus;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class IndexWarningsTest {
  @Test
  void oneIndexedReplicaOfAShardIsEnough() {
    assertThat(IndexWarnings.of(List.of(replica(0, true, 90_000_000), replica(0, true, 40_000))))
        .isEmpty();
  }

  @Test
  void theWarningNamesTheShardsAndWhatAnalystsLose() {
    var replicas =
        List.of(
            replica(0, true, 0),
            replica(1, true, 7_000_000),
            replica(1, false, 0),
            replica(2, true, 20_000_000));

    assertThat(IndexWarnings.of(replicas))
        .singleElement()
        .asString()
        .contains("27 million links", "[1, 2]", "a search may find no names");
  }

  private static ReplicaStatus replica(int shard, boolean complete, long unindexed) {
    return new ReplicaStatus(shard, complete, false, Set.of(), null).withUnindexed(unindexed);
  }
}
