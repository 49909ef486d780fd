package io.ringstream.harness.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.api.Freshness;
import io.ringstream.harness.Clusters;
import io.ringstream.harness.Ring;
import io.ringstream.harness.cluster.ClusterSpec;
import io.ringstream.harness.recorder.Pace;
import io.ringstream.harness.workload.Traffic;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Files that rot. The last cut of each drill reads every link again from the mended copies. */
@Tag("long")
class DamageIT {
  @RegisterExtension static final Clusters clusters = new Clusters();

  private static final ClusterSpec THREE_NODES = ClusterSpec.ofNodes(3).withForestMemory("16m");

  @ParameterizedTest
  @EnumSource
  void aNodeThatStartsOnDamagedFilesMendsThem(Damage damage) {
    try (var drill = Drill.underLoad(clusters, THREE_NODES.withSetting("scrub-every=2s"))) {
      closeSegments(drill);
      for (FileKind kind : FileKind.values()) {
        int victim = drill.find(kind == FileKind.JOURNAL ? Role.HEAD : Role.SHARD_LEADER);
        drill.await(
            "a " + kind, () -> kind.in(drill.nodes.data(victim)), files -> !files.isEmpty());
        drill.nodes.kill(victim);
        Map<Path, BooleanSupplier> mended = strike(drill, victim, kind, damage);
        drill.bringBack(victim);
        awaitMended(drill, mended);
      }
      drill.finish();
    }
  }

  /** No analyst asks, so nothing but the scrub has a reason to read the files. */
  @Test
  void theScrubFindsDamageBeforeItIsNeeded() {
    ClusterSpec spec = Ring.withTinyStages(3).withSetting("scrub-every=2s");
    try (var drill = new Drill(clusters, spec, Traffic.TANGLE.of(5, 2 * Ring.TINY_STAGE))) {
      drill.recorder.sendUpTo(0.9, Pace.of(50_000));
      drill.recorder.awaitSent(0.9);
      closeSegments(drill);
      for (Damage damage : Damage.values()) {
        for (FileKind kind : List.of(FileKind.SEGMENT, FileKind.JOURNAL)) {
          for (Role role : List.of(Role.HEAD, Role.KEEPER)) {
            int victim = drill.find(role);
            awaitMended(drill, strike(drill, victim, kind, damage));
          }
        }
      }
      assertThat(drill.nodes.logged(Drill.REBUILT_FROM_SHARDS)).isZero();
      drill.recorder.hireAnalysts(4);
      drill.recorder.sendUpTo(1, Pace.of(20_000));
      drill.finish();
    }
  }

  @Test
  void damageThatNoScrubHasFoundIsNeverUsed() {
    try (var drill = Drill.underLoad(clusters, THREE_NODES)) {
      for (Damage damage : Damage.values()) {
        closeSegments(drill);
        int head = drill.find(Role.HEAD);
        strike(drill, head, FileKind.SEGMENT, damage);
        strike(drill, head, FileKind.JOURNAL, damage);
        drill.recorder.audit(Freshness.FRESH);
      }
      drill.finish();
    }
  }

  /** A running node seldom reads these, so damage could wait there until all copies have some. */
  @Test
  void theScrubAlsoCoversLogsSnapshotsAndThePlan() {
    ClusterSpec spec = ClusterSpec.ofNodes(3).withSetting("scrub-every=2s");
    try (var drill = new Drill(clusters, spec, Traffic.TANGLE.of(8, 200_000))) {
      drill.recorder.sendUpTo(0.5, Pace.of(50_000));
      drill.recorder.awaitSent(0.5);
      closeSegments(drill);
      drill.recorder.sendUpTo(0.9, Pace.of(50_000));
      drill.recorder.awaitSent(0.9);
      for (FileKind kind : List.of(FileKind.PLAN, FileKind.SNAPSHOT, FileKind.SHARD_LOG, FileKind.CONTROL_LOG)) {
        int victim = drill.find(Role.CONTROL_LEADER);
        awaitMended(drill, strike(drill, victim, kind, Damage.FLIPPED_BIT));
      }
      drill.recorder.hireAnalysts(4);
      drill.recorder.sendUpTo(1, Pace.of(20_000));
      drill.finish();
    }
  }

  /** The wiped node needs the very files that are damaged, and one good copy of them is left. */
  @ParameterizedTest
  @EnumSource(names = {"SNAPSHOT", "SHARD_LOG"})
  void aLeaderWithADamagedFileDoesNotHoldUpANodeThatCatchesUp(FileKind kind) {
    try (var drill = Drill.underLoad(clusters, THREE_NODES)) {
      closeSegments(drill);
      int leader = drill.find(Role.SHARD_LEADER);
      int follower = (leader + 1) % THREE_NODES.nodes();
      drill.nodes.wipe(follower);
      drill.awaitServiceWithout(follower);
      strike(drill, leader, kind, Damage.FLIPPED_BIT);
      drill.bringBack(follower);
      drill.finish();
    }
  }

  /** A purge also has every copy take a snapshot. */
  private static void closeSegments(Drill drill) {
    drill.awaitPurged(drill.cut());
  }

  private static Map<Path, BooleanSupplier> strike(
      Drill drill, int node, FileKind kind, Damage damage) {
    List<Path> files =
        drill.await("a " + kind, () -> kind.in(drill.nodes.data(node)), found -> !found.isEmpty());
    drill.nodes.note(damage + " in " + files);
    return files.stream().collect(Collectors.toMap(file -> file, damage::strike));
  }

  private static void awaitMended(Drill drill, Map<Path, BooleanSupplier> mended) {
    drill.await(
        "every damaged file to be mended",
        () -> mended.keySet().stream().filter(file -> !mended.get(file).getAsBoolean()).toList(),
        List::isEmpty);
  }
}
