package io.ringstream.platform.raft;

import static io.ringstream.platform.raft.StockRatis.await;
import static io.ringstream.platform.raft.StockRatis.configuration;
import static io.ringstream.platform.raft.StockRatis.data;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotResult;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Shows the defects in how Ratis installs a snapshot, which docs/ratis.md lists. Each test asserts
 * the defect, so it fails once an upgrade has fixed it.
 */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class StockRatisSnapshotTest {
  @TempDir private Path folder;
  private StockRatis follower;

  @BeforeEach
  void follow() throws Exception {
    follower = new StockRatis(folder, 0, 1, 2);
    follower.append(0, configuration(1, 0, 0, 1, 2), data(1, 1), data(1, 2), data(1, 3));
    follower.awaitApplied(0);
  }

  @AfterEach
  void close() throws IOException {
    follower.close();
  }

  @Test
  void keepsEntriesThatConflictWithASnapshot() throws Exception {
    assertThat(follower.install(2, 2, configuration(1, 0, 0, 1, 2)))
        .isEqualTo(InstallSnapshotResult.SUCCESS);
    follower.awaitApplied(2);

    assertThat(follower.log().getTermIndex(1)).isEqualTo(TermIndex.valueOf(1, 1));
    assertThat(follower.log().getTermIndex(2)).isEqualTo(TermIndex.valueOf(1, 2));
  }

  @Test
  void takesTheConfigurationOfASnapshotThatItRejects() throws Exception {
    follower.install(2, 10, configuration(2, 8, 0, 1, 3));
    follower.awaitApplied(10);

    assertThat(follower.install(1, 3, configuration(1, 0, 0, 1, 2)))
        .isEqualTo(InstallSnapshotResult.NOT_LEADER);

    assertThat(follower.members()).containsExactly(0, 1, 2);
  }

  @Test
  void aDuplicateSnapshotUndoesALaterConfiguration() throws Exception {
    follower.append(4, configuration(1, 4, 0, 1, 3));
    follower.awaitApplied(4);
    assertThat(follower.members()).containsExactly(0, 1, 3);

    assertThat(follower.install(1, 2, configuration(1, 0, 0, 1, 2)))
        .isEqualTo(InstallSnapshotResult.ALREADY_INSTALLED);

    assertThat(follower.members()).containsExactly(0, 1, 2);
  }

  @Test
  void dropsASnapshotsConfigurationWithTheNextEntry() throws Exception {
    follower.install(1, 10, configuration(1, 20, 0, 1, 3));
    follower.awaitApplied(10);
    assertThat(follower.members()).containsExactly(0, 1, 3);

    follower.append(10, data(1, 11));

    assertThat(follower.members()).containsExactly(0, 1, 2);
  }

  @Test
  void aSnapshotInsideTheLogMovesTheFlushIndexBack() throws Exception {
    assertThat(follower.log().getFlushIndex()).isEqualTo(3);

    follower.install(1, 2, configuration(1, 0, 0, 1, 2));
    follower.awaitApplied(2);

    assertThat(follower.log().getNextIndex()).isEqualTo(4);
    assertThat(follower.log().getFlushIndex()).isEqualTo(2);
  }

  @Test
  void neverSyncsASnapshotThatItReceives() throws Exception {
    List<String> synced =
        Syncs.below(
            follower.root(),
            () -> {
              follower.install(1, 10, configuration(1, 0, 0, 1, 2));
              follower.awaitApplied(10);
              follower.append(10, data(1, 11));
            });

    assertThat(follower.root().resolve("sm/snapshot.1_10")).exists();
    assertThat(follower.root().resolve("current/log_0-3")).doesNotExist();
    assertThat(synced)
        .contains("current/log_inprogress_11")
        .noneMatch(file -> file.endsWith("snapshot.1_10"));
  }

  /** Ringstream also relies on this order: it acts in {@code pause}, before the files move. */
  @Test
  void pausesBeforeItPublishesASnapshotOrTakesItsConfiguration() throws Exception {
    var atPause = new ArrayList<Object>();
    follower.machine.onPause =
        () -> {
          atPause.add(Files.exists(follower.root().resolve("tmp/snapshot-request/snapshot.1_10")));
          atPause.add(follower.members());
        };

    follower.install(1, 10, configuration(1, 8, 0, 1, 3));

    assertThat(atPause).containsExactly(true, List.of(0, 1, 2));
    assertThat(follower.members()).containsExactly(0, 1, 3);
  }

  @Test
  void doesNotLoadASnapshotThatArrivesWhileAnotherIsLoaded() throws Exception {
    var gate = new CompletableFuture<Void>();
    follower.machine.reloadGate = gate;
    try {
      follower.install(1, 10, configuration(1, 0, 0, 1, 2));
      await(() -> follower.machine.reloads.get() == 1);
      assertThat(follower.install(1, 20, configuration(1, 0, 0, 1, 2)))
          .isEqualTo(InstallSnapshotResult.SUCCESS);
    } finally {
      gate.complete(null);
    }
    follower.awaitApplied(10);
    // A fixed Ratis needs a moment to load the second snapshot.
    Thread.sleep(200);

    assertThat(follower.machine.reloads).hasValue(1);
    // The server cannot even close, unless a further snapshot takes it past the one that it lost.
    RaftLog log = follower.log();
    while (follower.division.getInfo().getLastAppliedIndex() < log.getLastCommittedIndex()) {
      follower.install(1, log.getLastCommittedIndex() + 10, configuration(1, 0, 0, 1, 2));
      Thread.sleep(200);
    }
  }

  /** A crash leaves this state if it comes after a snapshot is published and before the purge. */
  @Test
  void cannotAppendIfItsOpenSegmentEndsBeforeItsSnapshot() throws Exception {
    Path snapshot = follower.root().resolve("sm/snapshot.1_10");
    follower.close();
    Files.writeString(snapshot, "state");

    follower = new StockRatis(folder, 0, 1, 2);

    assertThatThrownBy(() -> follower.append(10, data(1, 11))).hasStackTraceContaining("gap");
  }

  @Test
  void prefersAnOlderSnapshotThatHasAnMd5File() throws Exception {
    follower.install(1, 10, configuration(1, 0, 0, 1, 2));
    follower.awaitApplied(10);
    Files.writeString(follower.root().resolve("sm/snapshot.1_20"), "state");

    var storage = new SimpleStateMachineStorage();
    storage.init(follower.division.getRaftStorage());

    assertThat(storage.getLatestSnapshot().getIndex()).isEqualTo(10);
  }
}
