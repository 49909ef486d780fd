package io.ringstream.harness.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.api.AuditEntry;
import io.ringstream.harness.Clusters;
import io.ringstream.harness.cluster.Command;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** A loaded cluster goes to the {@link NextRelease}, one node at a time. */
@Tag("long")
class RollingUpgradeIT {
  @RegisterExtension static final Clusters clusters = new Clusters();

  private NextRelease release;
  private Drill drill;

  @Test
  void nodesGoForwardAndBackUntilTheUpgradeIsFinalized(@TempDir Path folder) throws IOException {
    release = new NextRelease(folder);
    try (var started = Drill.underLoad(clusters, release.launching(Drill.FIVE_NODES))) {
      drill = started;
      int last = drill.find(Role.CONTROL_LEADER);
      drill.nodes.all().stream().filter(node -> node != last).forEach(node -> restart(node, true));
      drill.cut();
      assertRefused(
          "The nodes [" + last + "] run a release that lacks feature level " + NextRelease.LEVEL);
      drill.nodes.kill(last);
      drill.awaitServiceWithout(last);
      assertRefused("The nodes [" + last + "] did not say which release they run");
      restart(last, true);

      goBackAndForward(drill.find(Role.CONTROL_LEADER));
      finalizeAndCrash();
      theOldReleaseIsRefusedOn(last);
      drill.finish();
    }
  }

  /** That node's folder has logs, snapshots and a forest that the next release wrote. */
  private void goBackAndForward(int node) {
    drill.closeSegments();
    restart(node, false);
    drill.awaitProgress(List.of());
    restart(node, true);
  }

  private void finalizeAndCrash() {
    assertThat(upgrade().output())
        .contains("feature level " + NextRelease.THIS_LEVEL, "upgrade finalize");
    assertThat(storesTheNewField()).isFalse();
    assertThat(drill.nodes.logged(NextRelease.MESSAGE_SEEN)).isZero();
    int leader = drill.find(Role.CONTROL_LEADER);

    upgrade("finalize").requireSuccess();
    restart(leader, true);

    drill.awaitProgress(List.of());
    assertThat(upgrade("finalize").output()).contains("is at feature level " + NextRelease.LEVEL);
    assertThat(storesTheNewField()).isTrue();
    assertThat(drill.nodes.logged(NextRelease.MESSAGE_SEEN)).isPositive();
    assertThat(drill.auditLog())
        .extracting(AuditEntry::action)
        .containsOnlyOnce("upgrade.finalized");
  }

  private void theOldReleaseIsRefusedOn(int node) {
    drill.nodes.kill(node);
    release.install(false);
    assertThat(drill.nodes.startInVain(node))
        .contains("The cluster is at feature level " + NextRelease.LEVEL);
    restart(node, true);
  }

  private void restart(int node, boolean onNextRelease) {
    release.install(onNextRelease);
    drill.bringBack(node);
    drill.awaitHealthy();
  }

  private void assertRefused(String reason) {
    Command refused = upgrade("finalize");
    assertThat(refused.exitCode()).isEqualTo(2);
    assertThat(refused.output()).contains(reason);
  }

  private boolean storesTheNewField() {
    String logs = drill.nodes.data(0).resolve("control").toString();
    return Command.run(List.of("grep", "-rqs", NextRelease.STORED_VALUE, logs)).exitCode() == 0;
  }

  private Command upgrade(String... more) {
    var words = new ArrayList<>(List.of(Drill.FIVE_NODES.launcher().toString(), "upgrade"));
    words.addAll(List.of(more));
    words.addAll(List.of("--dir", drill.nodes.folder(0).getParent().toString()));
    return Command.run(words);
  }
}
