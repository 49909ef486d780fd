package io.ringstream.harness.faults;

import io.ringstream.api.Freshness;
import io.ringstream.harness.Clusters;
import io.ringstream.harness.cluster.ClusterSpec;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Files that rot. The last cut of each drill reads every link again from the repaired copies. */
@Tag("long")
class DamageIT {
  @RegisterExtension static final Clusters clusters = new Clusters();

  private static final ClusterSpec THREE_NODES = ClusterSpec.ofNodes(3).withForestMemory("16m");

  @ParameterizedTest
  @EnumSource
  void aNodeThatStartsOnDamagedFilesMendsThem(Damage damage) {
    try (var drill =
        Drill.underLoad(
            clusters, THREE_NODES.withSetting("scrub-every=2s"), Drill::closeSegments)) {
      for (FileKind kind : FileKind.values()) {
        int victim = drill.find(kind == FileKind.JOURNAL ? Role.BUILDER : Role.SHARD_LEADER);
        drill.await("a " + kind, () -> pauseIfItHas(drill, victim, kind), isPaused -> isPaused);
        drill.nodes.kill(victim);
        Damage.Wounds wounds = damage.strike(drill, victim, kind);
        drill.bringBack(victim);
        wounds.awaitMended();
      }
      drill.finish();
    }
  }

  @Test
  void damageThatNoScrubHasFoundIsNeverUsed() {
    try (var drill = Drill.underLoad(clusters, THREE_NODES, Drill::closeSegments)) {
      for (Damage damage : Damage.values()) {
        if (damage.ordinal() > 0) {
          drill.closeSegments();
        }
        int builder = drill.find(Role.BUILDER);
        for (FileKind kind : FileKind.OF_LINKS_AND_FOREST) {
          damage.strike(drill, builder, kind);
        }
        drill.recorder.audit(Freshness.FRESH);
      }
      drill.finish();
    }
  }

  /** The wiped node needs the very files that are damaged, and one good copy of them is left. */
  @ParameterizedTest
  @EnumSource(names = {"SNAPSHOT", "SHARD_LOG"})
  void aLeaderWithADamagedFileDoesNotHoldUpANodeThatCatchesUp(FileKind kind) {
    try (var drill = Drill.underLoad(clusters, THREE_NODES)) {
      drill.closeSegments();
      int leader = drill.find(Role.SHARD_LEADER);
      int follower = (leader + 1) % THREE_NODES.nodes();
      drill.nodes.wipe(follower);
      drill.awaitServiceWithout(follower);
      Damage.FLIPPED_BIT.strike(drill, leader, kind);
      drill.bringBack(follower);
      drill.finish();
    }
  }

  /** A node that runs on could delete its journal, at the end of an era. */
  private static boolean pauseIfItHas(Drill drill, int node, FileKind kind) {
    if (kind.in(drill.nodes.data(node)).isEmpty()) {
      return false;
    }
    drill.nodes.pause(node);
    boolean stillHas = !kind.in(drill.nodes.data(node)).isEmpty();
    if (!stillHas) {
      drill.nodes.resume(node);
    }
    return stillHas;
  }
}
