package io.ringstream.migration;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.api.Job;
import io.ringstream.controller.FeatureLevelUpdater;
import io.ringstream.controller.state.ControllerStateMachine;
import io.ringstream.controller.state.NextControllerState;
import io.ringstream.controller.state.NodeLiveness;
import io.ringstream.controller.state.ShardProgress;
import io.ringstream.controller.state.TimeTrust;
import io.ringstream.ingest.Renamings;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.JobRecord;
import io.ringstream.metadata.JobSpec;
import io.ringstream.metadata.TestMetadata;
import io.ringstream.metadata.UpgradeReview;
import io.ringstream.migration.MigrationMessages.ReadReviewProgress;
import io.ringstream.migration.MigrationMessages.ReviewFindings;
import io.ringstream.migration.MigrationMessages.ReviewProgress;
import io.ringstream.platform.codec.CborCodec;
import io.ringstream.platform.codec.FeatureLevels;
import io.ringstream.platform.loop.LoopRpc;
import io.ringstream.platform.loop.ManualEventLoop;
import io.ringstream.platform.raft.LogEntryId;
import io.ringstream.platform.rpc.ManualRpc;
import io.ringstream.predicate.Formula;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A shard has had 100 positions, and a cut has dropped 30 of their links. */
class ClusterReviewTest {
  private final ControllerStateMachine machine = new ControllerStateMachine();
  private final ManualEventLoop loop = new ManualEventLoop();
  private final ManualRpc peers = new ManualRpc();
  private Instant now = Instant.EPOCH;
  private ClusterMigration migration;

  @BeforeEach
  void finalizeTheUpgrade(@TempDir Path data) {
    var old = TestMetadata.founding(1).withFeatureLevel(FeatureLevels.SECOND);
    machine.apply(
        CborCodec.encode(ControllerStateMachine.Round.founding(old, TimeTrust.OF_NEW_CLUSTER)));
    migration =
        new ClusterMigration(
            new LoopRpc(peers, loop),
            TestMetadata.metadataCache(data, old),
            () -> now,
            Duration.ofHours(1),
            new Renamings());
    commit(
        next ->
            next.advance(
                List.of(
                    new ShardProgress(
                        new LogEntryId(1, 1), 100, 0, 0, new long[] {7}, List.of()))));
    cut(30);
    commit(next -> FeatureLevelUpdater.finalizeAt(next, FeatureLevels.THIRD));
  }

  @Test
  void positionsThatNeitherHaveALinkNorLostOneToACutNoLongerCountAsSaved() {
    assertThat(machine.state().ledger().emptyBatches()).isEqualTo(1);

    hear(new ReviewFindings(65, false, 0, 0));

    assertThat(machine.state().ledger().emptyBatches()).isEqualTo(5);
    assertThat(metadata().inheritance().migration().review()).isNull();
    assertThat(metadata().jobs().placed()).isEqualTo(1);
  }

  @Test
  void linksThatALaterCutDroppedAreNotTakenForEmptyBatches() {
    cut(4);

    hear(new ReviewFindings(65, false, 0, 0));

    assertThat(machine.state().ledger().emptyBatches()).isEqualTo(1);
  }

  @Test
  void aRepeatedPurgeHasTheGroupsBuiltAgain() {
    hear(new ReviewFindings(80, true, 0, 0));

    assertThat(metadata().jobs().current().orElseThrow().spec().id())
        .isEqualTo("rebuild-after-upgrade~2");
    assertThat(warnings()).singleElement().asString().contains("nodes [0] were mixed");
  }

  @Test
  void whatOnlyAnAdminCanJudgeIsReportedForAMonth() {
    hear(new ReviewFindings(69, false, 2, 3));

    assertThat(warnings()).hasSize(2).allMatch(it -> it.contains("upgrade-report/review"));
    assertThat(machine.state().audit())
        .filteredOn(it -> it.action().equals("upgrade.reviewed"))
        .hasSize(2);

    now = now.plus(Duration.ofDays(30));
    reconcile();
    assertThat(metadata().inheritance().migration().review()).isNull();
  }

  private void hear(ReviewFindings findings) {
    reconcile();
    assertThat(metadata().inheritance().migration().review())
        .isInstanceOf(UpgradeReview.Reading.class);
    peers.reply(ReadReviewProgress.class, _ -> true, new ReviewProgress(Map.of(0, findings)));
    loop.runFor(1);
    reconcile();
  }

  private void cut(long dropped) {
    int number = metadata().jobs().placed() + 1;
    var spec =
        new JobSpec(
            Job.Kind.CUT, "cut-" + number, "true", new Formula.Constant(true), null, "desk", 0);
    var job =
        new JobRecord(
            number, spec, 1, new long[] {100}, new JobRecord.Done(number, dropped, 0, true));
    commit(next -> next.revise(next.metadata().with(job)));
  }

  private List<String> warnings() {
    return ((UpgradeReview.Reported) metadata().inheritance().migration().review()).warnings();
  }

  private ClusterMetadata metadata() {
    return machine.state().metadata();
  }

  private void reconcile() {
    commit(next -> migration.reconcile(next, new NodeLiveness(loop::nowMillis, 0)));
  }

  private void commit(Consumer<NextControllerState> decision) {
    var next = new NextControllerState(machine.state());
    next.audit().date(now);
    decision.accept(next);
    machine.apply(CborCodec.encode(next.toRound()));
  }
}
