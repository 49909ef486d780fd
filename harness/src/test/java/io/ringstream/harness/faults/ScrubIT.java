package io.ringstream.harness.faults;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Files;
import io.ringstream.api.Status;
import io.ringstream.harness.Clusters;
import io.ringstream.harness.Ring;
import io.ringstream.harness.cluster.ClusterSpec;
import io.ringstream.harness.recorder.Pace;
import io.ringstream.harness.workload.Traffic;
import io.ringstream.node.StoredFile;
import java.io.File;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Files that rot on a quiet cluster. */
@Tag("long")
class ScrubIT {
  @RegisterExtension static final Clusters clusters = new Clusters();

  private double sentShare = 0.9;

  /** No analyst asks, so nothing but the scrub has a reason to read the files. */
  @Test
  void theScrubFindsDamageBeforeItIsNeeded() {
    ClusterSpec spec = Ring.withTinyStages(3).withSetting("scrub-every=2s");
    try (var drill = new Drill(clusters, spec, Traffic.TANGLE.of(5, 280_000))) {
      drill.recorder.sendUpTo(0.45, Pace.of(50_000));
      drill.recorder.awaitSent(0.45);
      drill.closeSegments();
      drill.recorder.sendUpTo(sentShare, Pace.of(50_000));
      drill.recorder.awaitSent(sentShare);
      for (Damage damage : Damage.values()) {
        for (FileKind kind : FileKind.OF_LINKS_AND_FOREST) {
          if (kind == FileKind.JOURNAL) {
            damage.strike(drill, builderWithAJournal(drill), kind).awaitMended();
          } else {
            damage.strike(drill, drill.find(Role.BUILDER), kind).awaitMended();
            damage.strike(drill, drill.find(Role.HOME), kind).awaitMended();
          }
        }
      }
      assertThat(drill.nodes.logged(Drill.REBUILT_FROM_SHARDS)).isZero();
      drill.recorder.hireAnalysts(4);
      drill.recorder.sendUpTo(1, Pace.of(20_000));
      drill.finish();

      for (int node : drill.nodes.all()) {
        Path data = drill.nodes.data(node);
        assertThat(Files.fileTraverser().breadthFirst(data.toFile()))
            .filteredOn(File::isFile)
            .allMatch(file -> StoredFile.of(data, file.toPath()).isPresent(), "is on the list");
      }
    }
  }

  /** A running node seldom reads these, so damage could wait there until all copies have some. */
  @Test
  void theScrubAlsoCoversLogsSnapshotsAndThePlan() {
    ClusterSpec spec = ClusterSpec.ofNodes(3).withSetting("scrub-every=2s");
    try (var drill = new Drill(clusters, spec, Traffic.TANGLE.of(8, 200_000))) {
      drill.recorder.sendUpTo(0.5, Pace.of(50_000));
      drill.recorder.awaitSent(0.5);
      drill.closeSegments();
      drill.recorder.sendUpTo(0.9, Pace.of(50_000));
      drill.recorder.awaitSent(0.9);
      for (FileKind kind :
          List.of(FileKind.PLAN, FileKind.SNAPSHOT, FileKind.SHARD_LOG, FileKind.CONTROL_LOG)) {
        int victim = drill.find(Role.CONTROL_LEADER);
        Damage.FLIPPED_BIT.strike(drill, victim, kind).awaitMended();
      }
      drill.recorder.hireAnalysts(4);
      drill.recorder.sendUpTo(1, Pace.of(20_000));
      drill.finish();
    }
  }

  /** An era may have ended with the last batch, and the next one's journal is then empty. */
  private int builderWithAJournal(Drill drill) {
    drill.awaitHealthy();
    Status status = drill.awaitStatus("one stage", seen -> Ring.serving(seen).stages().size() == 1);
    if (Ring.builder(status).blocks() > 0) {
      return Ring.builder(status).host();
    }
    sentShare += 0.01;
    drill.recorder.sendUpTo(sentShare, Pace.of(50_000));
    drill.recorder.awaitSent(sentShare);
    return builderWithAJournal(drill);
  }
}
