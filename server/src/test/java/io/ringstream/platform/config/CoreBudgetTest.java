package io.ringstream.platform.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

class CoreBudgetTest {
  private static final NodeAddress ALONE = new NodeAddress(0, "a", 1, 2);
  private static final NodeAddress SHARING = new NodeAddress(1, "b", 1, 2);
  private static final List<NodeAddress> MEMBERS =
      List.of(ALONE, SHARING, new NodeAddress(2, "b", 3, 4));

  @Test
  void nodesOnOneHostShareItsCoresUnlessTheyArePinnedToFewer() {
    assertThat(CoreBudget.share(8, 8, ALONE, MEMBERS)).isEqualTo(8);
    assertThat(CoreBudget.share(8, 8, SHARING, MEMBERS)).isEqualTo(4);
    assertThat(CoreBudget.share(2, 8, SHARING, MEMBERS)).isEqualTo(2);
    assertThat(CoreBudget.share(1, 1, SHARING, MEMBERS)).isEqualTo(1);
  }

  @Test
  void theSettingCountsAsFarAsTheMemoryAllows() {
    assertThat(cores("6", "2g")).isEqualTo(6);
    assertThat(cores("6", "1g")).isEqualTo(3);
    assertThatThrownBy(() -> cores("0", "2g")).hasMessageContaining("cores cannot be \"0\"");
  }

  private static int cores(String setting, String memory) {
    return ConfigFile.blank(Path.of("node.conf"))
        .with(ConfigKey.CLUSTER, "c")
        .with(ConfigKey.ID, "0")
        .withMembers(MEMBERS)
        .with(ConfigKey.CORES, setting)
        .with(ConfigKey.MEMORY, memory)
        .config()
        .cores()
        .count();
  }
}
