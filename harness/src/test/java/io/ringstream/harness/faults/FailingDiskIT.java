package io.ringstream.harness.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.api.Freshness;
import io.ringstream.api.Status;
import io.ringstream.harness.Clusters;
import io.ringstream.harness.Ring;
import io.ringstream.harness.cluster.ClusterSpec;
import io.ringstream.harness.history.History;
import io.ringstream.harness.history.Instruction;
import io.ringstream.harness.recorder.Pace;
import io.ringstream.harness.workload.Rule;
import io.ringstream.harness.workload.Traffic;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Disks that fill, or that will not sync. */
@Tag("long")
class FailingDiskIT {
  @RegisterExtension static final Clusters clusters = new Clusters();

  @Test
  void aFillingDiskThrottlesIngestAndACutMakesRoom() {
    ClusterSpec spec = ClusterSpec.ofNodes(3).withForestMemory("32m").withSetting("disk-limit=96m");
    var grind = new Grind();
    try (var drill = new Drill(clusters, spec, grind)) {
      drill.recorder.hireAnalysts(4);
      drill.recorder.sendUpTo(1, Pace.of(60_000).withoutProbes());
      Status full = drill.awaitStatus("a full disk", FailingDiskIT::hasFullDisk);
      drill.watch(Drill.VIGIL.dividedBy(2), () -> drill.recorder.audit(Freshness.FRESH));

      makeRoom(drill, "room");
      drill.awaitStatus("room for more", status -> status.linksSaved() > full.linksSaved() * 5 / 4);
      drill.awaitHealthy();

      // Batches fell due all the while, and after a slow cut there are enough to fill the disks
      // again.
      CompletableFuture<Void> sent = CompletableFuture.runAsync(drill.recorder::stopSending);
      for (int round = 2; !sent.isDone(); round++) {
        drill.awaitStatus(
            "the last batch, or a full disk", status -> sent.isDone() || hasFullDisk(status));
        if (!sent.isDone()) {
          makeRoom(drill, "room-" + round);
        }
      }
      sent.join();

      History history = drill.finish();
      assertThat(history.exchanges())
          .anyMatch(
              exchange ->
                  exchange.reply().status() == 429 && exchange.reply().code().equals("disk_full"));
    }
  }

  private static boolean hasFullDisk(Status status) {
    return status.warnings().toString().contains("is full, so");
  }

  private static void makeRoom(Drill drill, String id) {
    Instruction cut = Instruction.cut(id, Rule.seenBy(3).negate().and(Rule.seenBy(4).negate()));
    drill.carryOut(cut);
    drill.awaitPurged(cut);
  }

  @Test
  void aFailedSyncStopsTheNode() {
    try (var drill = Drill.underLoad(clusters, ClusterSpec.ofNodes(3).withForestMemory("16m"))) {
      for (String file :
          List.of(
              "/current/log_inprogress",
              "/control/log/",
              ".run",
              ".stage",
              ".names",
              ".tree",
              "/data/plan",
              "/links/",
              "/snapshot")) {
        int victim = drill.find(Role.SHARD_LEADER);
        drill.nodes.failNextSync(victim, file);
        // A cut changes the plan, and its purge closes segments and takes snapshots.
        Instruction cut = drill.cut();
        awaitStopAndBringBack(drill, victim, file);
        drill.awaitPurged(cut);
      }
      drill.finish();
    }
  }

  @Test
  void aFailedSyncOfARetiringStageStopsTheNode() {
    try (var drill = new Drill(clusters, Ring.withTinyStages(3), Traffic.SCAN.of(74, 2_000_000))) {
      drill.recorder.hireAnalysts(8);
      drill.recorder.sendUpTo(1, Pace.of(8_000).withoutProbes());
      for (String file : List.of(".run", ".names", ".stage")) {
        int victim = drill.find(Role.SHARD_LEADER);
        drill.nodes.failNextSync(victim, file);
        awaitStopAndBringBack(drill, victim, file);
      }
      drill.finish();
    }
  }

  private static void awaitStopAndBringBack(Drill drill, int victim, String file) {
    drill.await("the sync of " + file + " to fail", () -> victim, drill.nodes::hasFailedSync);
    drill.nodes.awaitStop(victim);
    drill.nodes.loseUnsyncedWrites(victim);
    drill.bringBack(victim);
  }
}
