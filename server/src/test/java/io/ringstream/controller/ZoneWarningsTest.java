package io.ringstream.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.controller.state.NodeLiveness;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.TestMetadata;
import io.ringstream.metadata.Zones;
import io.ringstream.model.Label;
import java.util.HashMap;
import java.util.List;
import org.junit.jupiter.api.Test;

class ZoneWarningsTest {
  @Test
  void theOperatorIsToldWhatKeepsTheClusterFromSpreading() {
    assertThat(warnings(inZones("", "", ""))).isEmpty();
    assertThat(warnings(inZones("a", "b", "c"))).isEmpty();
    assertThat(warnings(inZones("a", "", "c"))).startsWith("The nodes [1] have no zone");
    assertThat(warnings(inZones("a", "b", "a", "b"))).contains("other zones than [a, b]");
    assertThat(warnings(inZones("a", "b", "c", "a")))
        .contains("half of the nodes", "shards [2, 3]");
  }

  @Test
  void aShardIsNotSpreadUntilItsMoveHasEnded() {
    ClusterMetadata metadata = inZones("a", "b", "c", "a", "b");
    var moving = metadata.placement(3).towards(List.of(3, 4, 2));

    assertThat(warnings(metadata.withPlacement(3, moving))).contains("shards [3, 4]");
    assertThat(warnings(metadata.withPlacement(3, moving.arrived()))).contains("shards [4]");
  }

  private static String warnings(ClusterMetadata metadata) {
    return String.join("\n", new ZoneWarnings(metadata, new NodeLiveness(() -> 0)).all());
  }

  /** A cluster that got its zones after it was founded. */
  private static ClusterMetadata inZones(String... names) {
    var byNode = new HashMap<Integer, String>();
    List.of(names).forEach(name -> byNode.put(byNode.size(), name));
    return ClusterMetadata.founding(TestMetadata.members(names.length), new Label(1, 2))
        .withZones(new Zones(byNode));
  }
}
