package io.ringstream.controller;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ringstream.admin.backup.BackupHealth;
import io.ringstream.api.Policy;
import io.ringstream.api.Status;
import io.ringstream.controller.protocol.BackupMessages.AdvanceBackup;
import io.ringstream.controller.protocol.BackupMessages.DeleteBackup;
import io.ringstream.controller.protocol.BackupMessages.StartBackup;
import io.ringstream.controller.protocol.BackupMessages.StartPolicyBackup;
import io.ringstream.controller.protocol.NodeReport;
import io.ringstream.controller.state.NodeLiveness;
import io.ringstream.controller.state.TimeTrust;
import io.ringstream.metadata.BackupCatalog;
import io.ringstream.metadata.BackupRecord;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.JobRecord;
import io.ringstream.metadata.MetadataChanges;
import io.ringstream.metadata.StoredPolicy;
import io.ringstream.metadata.TestMetadata;
import io.ringstream.platform.codec.FeatureLevels;
import io.ringstream.service.Author;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class BackupUpdaterTest {
  private static final String STORE = "s3://bucket";
  private static final Author ANN = Author.cluster("ann");
  private static final long HOUR = Duration.ofHours(1).toMillis();
  private static final long NOON = Instant.parse("2026-03-01T12:00:00Z").toEpochMilli();
  private static final BackupRecord.Done DONE = new BackupRecord.Done(0, 1, 1, 1, 1, 0, List.of());

  // The incarnations of the processes. Both clusters have the same addresses and inodes.
  private static final List<Long> ORIGINAL = List.of(1L, 2L, 3L);
  private static final List<Long> COPY = List.of(4L, 5L, 6L);

  private long ownAfterMillis = Long.MAX_VALUE;

  private TimeTrust time = new TimeTrust(TimeTrust.Level.CONFIRMED, NOON);
  private ClusterMetadata metadata =
      TestMetadata.founding(3)
          .withPolicies(
              Map.of(
                  "nightly",
                  new StoredPolicy(new Policy.Backup(STORE, 86_400, 2, "02:00"), "ann", NOON, 0)));

  @BeforeEach
  void startTheNodes() {
    runOn(ORIGINAL);
  }

  @Test
  void aPolicyRunsAtOnceAndThenAtItsTimeOfDay() {
    var hours = new ArrayList<Integer>();
    for (int hour = 0; hour < 72; hour++) {
      if (tick(NOON + hour * HOUR)) {
        hours.add(hour);
        end(DONE);
      }
    }

    assertThat(hours).containsExactly(0, 14, 38, 62);
  }

  @Test
  void aPolicyDeletesOnlyItsOwnOldestBackupsAndOnlyAfterASuccess() {
    start("by-hand");
    end(DONE);
    for (int day = 0; day < 3; day++) {
      tick(NOON + day * 24 * HOUR);
      end(day < 2 ? DONE : new BackupRecord.Failed(0, "No.", false, false));
    }
    assertThat(states()).isEqualTo("[DONE, DONE, DONE, FAILED]");

    tick(NOON + 72 * HOUR);
    end(DONE);

    assertThat(states()).isEqualTo("[DONE, DELETING, DONE, DONE]");
  }

  @Test
  void aCopyOfTheClusterDeletesOnlyTheBackupsThatItHasMadeItself() {
    backUpDailyOn(List.of(ORIGINAL, ORIGINAL, COPY, COPY, COPY));

    assertThat(states()).isEqualTo("[DONE, DONE, DELETING, DONE, DONE]");
    assertThat(new BackupHealth(metadata, time.seenMillis()).warnings())
        .singleElement()
        .asString()
        .contains("backups adopt", "--forget");
  }

  @Test
  void aCopyWithTheSameAddressesAndInodesKeepsTheOriginalsBackups() {
    backUpDailyOn(List.of(ORIGINAL, ORIGINAL, COPY));

    assertThat(states())
        .as("after two backups of the original and one of the copy")
        .isEqualTo("[DONE, DONE, DONE]");
  }

  @Test
  void beforeTheFinalizeOnlyABackupThatThisProcessSawBeginIsDeleted() {
    backUpDailyOn(List.of(ORIGINAL));
    BackupRecord first = metadata.backups().all().getFirst();
    ClusterMetadata old =
        metadata
            .withFeatureLevel(FeatureLevels.SECOND)
            .withBackups(new BackupCatalog(List.of(first), first.startedMillis(), Map.of(), null));
    var ask = new DeleteBackup(first.id(), false, ANN);

    assertThatThrownBy(() -> BackupUpdater.delete(old, ask, first.startedMillis()))
        .hasMessageContaining("may be a copy");
    assertThat(BackupUpdater.delete(old, ask, 0).inState(BackupRecord.Deleting.class)).hasSize(1);
  }

  @Test
  void aCopyDeletesNoBackupOfTheOriginalOnRequestEither() {
    backUpDailyOn(List.of(ORIGINAL, COPY));
    String first = metadata.backups().all().getFirst().id();

    assertThatThrownBy(
            () ->
                BackupUpdater.delete(metadata, new DeleteBackup(first, false, ANN), ownAfterMillis))
        .hasMessageContaining("backups adopt");
    commit(BackupUpdater.delete(metadata, new DeleteBackup(first, true, ANN), ownAfterMillis));
    assertThat(states()).isEqualTo("[DONE]");
    assertThat(metadata.backups().isAdopted()).isFalse();
  }

  @Test
  void aCopyKeepsTheFilesOfABackupThatTheOriginalMayHaveFinished() {
    start("half");
    runOn(COPY);
    end(new BackupRecord.Failed(NOON, "The store is gone.", true, false));

    backUpDailyOn(List.of(COPY));

    assertThat(states()).isEqualTo("[FAILED, DONE]");
  }

  @Test
  void afterTheAdoptionAPolicyDeletesTheEarlierBackups() {
    backUpDailyOn(List.of(ORIGINAL, ORIGINAL, COPY));

    commit(BackupUpdater.adopt(metadata));
    tick(NOON + 72 * HOUR);
    end(DONE);

    assertThat(states()).isEqualTo("[DELETING, DELETING, DONE, DONE]");
    assertThat(new BackupHealth(metadata, time.seenMillis()).warnings()).isEmpty();
  }

  @Test
  void aCopyKeepsTheBackupsFromBeforeTheUpgrade() {
    beginAnUpgrade();
    backUpDailyOn(List.of(ORIGINAL));
    metadata = metadata.withFeatureLevel(FeatureLevels.THIRD);
    for (int day = 1; day < 3; day++) {
      runOn(COPY);
      tick(NOON + day * 24 * HOUR);
      end(DONE);
    }

    assertThat(states()).isEqualTo("[DONE, DONE, DONE]");
    assertThat(new BackupHealth(metadata, time.seenMillis()).warnings()).hasSize(1);
  }

  @Test
  void aCopyOnWhichTheUpgradeIsTriedDeletesOnlyWhatItMadeSinceTheNodeStartedAndStaysHealthy() {
    beginAnUpgrade();
    ownAfterMillis = NOON + 24 * HOUR;

    backUpDailyOn(Collections.nCopies(6, COPY));

    assertThat(states()).isEqualTo("[DONE, DONE, DELETING, DELETING, DONE, DONE]");
    assertThat(metadata.backups().lineage()).as("which 0.3.1 cannot read").isNull();
    assertThat(new BackupHealth(metadata, time.seenMillis()).warnings()).isEmpty();
  }

  @Test
  void backupsThatPileUpBeforeTheFinalizeAreNamed() {
    beginAnUpgrade();
    ownAfterMillis = Long.MAX_VALUE;

    backUpDailyOn(Collections.nCopies(5, ORIGINAL));

    assertThat(new BackupHealth(metadata, time.seenMillis()).warnings())
        .singleElement()
        .asString()
        .contains("keeps more backups", "upgrade finalize");
  }

  @Test
  void aClusterThatRestartsOneNodeAtATimeIsNoCopy() {
    backUpDailyOn(List.of(ORIGINAL, List.of(4L, 5L, 3L), COPY));

    assertThat(states()).isEqualTo("[DELETING, DONE, DONE]");
  }

  @Test
  void aNewLeaderWaitsForItsWitnesses() {
    backUpDailyOn(List.of(ORIGINAL));

    assertThat(keeperHearing(List.of(9L)).follow(metadata)).isEmpty();
    assertThat(keeperHearing(List.of(9L, 2L)).follow(metadata).orElseThrow().isAdopted()).isTrue();
  }

  @Test
  void aFailureIsShownAndTriedAgainUntilThePolicyIsOverdue() {
    tick(NOON);
    end(new BackupRecord.Failed(NOON, "The store is gone.", true, false));

    assertThat(new BackupHealth(metadata, NOON).warnings())
        .singleElement()
        .asString()
        .contains("is gone");
    assertThat(tick(NOON + HOUR / 60)).isFalse();
    assertThat(new BackupHealth(metadata, NOON + 35 * HOUR).overduePolicies()).isEmpty();
    assertThat(new BackupHealth(metadata, NOON + 37 * HOUR).overduePolicies())
        .containsExactly("nightly");
    assertThat(tick(NOON + 2 * HOUR)).isTrue();
    end(DONE);
    assertThat(new BackupHealth(metadata, NOON + 37 * HOUR).warnings()).isEmpty();
  }

  @Test
  void aFailureThatMayBeFinishedStaysSoWhileItIsDeleted() {
    metadata = metadata.withFeatureLevel(FeatureLevels.SECOND);
    start("a");
    end(new BackupRecord.Failed(NOON, "The key is wrong.", true, true));

    commit(BackupUpdater.delete(metadata, new DeleteBackup("a", false, ANN), ownAfterMillis));
    commit(BackupUpdater.delete(metadata, new DeleteBackup("a", false, ANN), ownAfterMillis));

    assertThat(metadata.backups().all())
        .extracting(BackupRecord::state)
        .containsExactly(new BackupRecord.Deleting(null, true, true));
  }

  @Test
  void aStartWithAFastClockCostsNoBackupAndSilencesNoWarning() {
    for (int day = 0; day < 2; day++) {
      tick(NOON + day * 24 * HOUR);
      end(DONE);
    }
    tick(NOON + 40 * 24 * HOUR, TimeTrust.Level.INTERRUPTED);
    end(DONE);

    assertThat(tick(NOON + 25 * HOUR)).as("a second backup on that day").isFalse();
    assertThat(states()).isEqualTo("[DONE, DONE, DONE]");

    tick(NOON + 48 * HOUR);
    end(DONE);

    assertThat(states()).isEqualTo("[DELETING, DONE, DONE, DONE]");
    assertThat(new BackupHealth(metadata, NOON + 96 * HOUR).overduePolicies())
        .containsExactly("nightly");
  }

  @Test
  void oneBackupRunsAtATimeAndItsOrderMayBeRepeated() {
    start("a");
    start("a");

    assertThat(states()).isEqualTo("[RUNNING]");
    assertThatThrownBy(() -> start("b")).hasMessageContaining("The backup a is running");
    assertThat(tick(NOON)).isFalse();
  }

  @Test
  void deletingARunningBackupFreesThePurgeAndALateReportDoesNotReviveIt() {
    start("a");
    BackupRecord running = metadata.backups().running().orElseThrow();
    var done = new JobRecord.Done(9, 1, 1, false);
    metadata = metadata.with(new JobRecord(1, TestMetadata.largeCut(1), 8, new long[3], done));
    assertThat(metadata.purgeableJobs()).isZero();

    commit(BackupUpdater.delete(metadata, new DeleteBackup("a", false, ANN), ownAfterMillis));
    commit(BackupUpdater.advance(metadata, new AdvanceBackup(running, DONE), time, ownAfterMillis));

    assertThat(metadata.purgeableJobs()).isOne();
    assertThat(states()).isEqualTo("[DELETING]");
  }

  @Test
  void policiesThatAreAlwaysDueTakeTurnsThoughTheyFillTheList() {
    var often = new StoredPolicy(new Policy.Backup(STORE, 1, 100, null), "ann", NOON, 0);
    metadata = metadata.withPolicies(Map.of("a", often, "b", often));
    var turns = new ArrayList<String>();
    for (long now = NOON; now < NOON + 300 * HOUR; now += HOUR) {
      turns.add(metadata.backups().nextDue(metadata.retention().policies(), now).orElseThrow());
      commit(BackupUpdater.startIfDue(metadata, new StartPolicyBackup(turns.getLast(), now)));
      end(DONE);
      for (BackupRecord expired : metadata.backups().inState(BackupRecord.Deleting.class)) {
        commit(
            BackupUpdater.advance(
                metadata, new AdvanceBackup(expired, null), time, ownAfterMillis));
      }
    }

    assertThat(turns).filteredOn("a"::equals).hasSize(150);
    assertThat(metadata.backups().all()).hasSize(200);
  }

  private void backUpDailyOn(List<List<Long>> processesByDay) {
    for (int day = 0; day < processesByDay.size(); day++) {
      runOn(processesByDay.get(day));
      tick(NOON + day * 24 * HOUR);
      end(DONE);
    }
  }

  private void beginAnUpgrade() {
    metadata = metadata.withFeatureLevel(FeatureLevels.SECOND).withBackups(BackupCatalog.EMPTY);
  }

  private void runOn(List<Long> incarnations) {
    commit(keeperHearing(incarnations).follow(metadata).orElseThrow());
  }

  private static BackupLineageKeeper keeperHearing(List<Long> incarnations) {
    var liveness = new NodeLiveness(() -> 0);
    var disk = new NodeReport.Disk(0, false);
    for (int node = 0; node < incarnations.size(); node++) {
      liveness.heard(
          node,
          new NodeReport(
              incarnations.get(node),
              1,
              disk,
              4,
              0,
              List.of(),
              List.of(),
              List.of(),
              Status.Delays.NONE));
    }
    return new BackupLineageKeeper(liveness);
  }

  private void start(String id) {
    commit(BackupUpdater.start(metadata, new StartBackup(id, STORE, false, NOON, ANN)));
  }

  /** Returns whether the policy has started a backup. */
  private boolean tick(long nowMillis) {
    return tick(nowMillis, TimeTrust.Level.CONFIRMED);
  }

  private boolean tick(long nowMillis, TimeTrust.Level level) {
    time = new TimeTrust(level, nowMillis);
    BackupCatalog before = metadata.backups();
    commit(BackupUpdater.startIfDue(metadata, new StartPolicyBackup("nightly", nowMillis)));
    return !metadata.backups().equals(before);
  }

  private void end(BackupRecord.State state) {
    BackupRecord running = metadata.backups().running().orElseThrow();
    BackupRecord.State dated =
        state == DONE ? new BackupRecord.Done(time.seenMillis(), 1, 1, 1, 1, 0, List.of(7)) : state;
    commit(
        BackupUpdater.advance(metadata, new AdvanceBackup(running, dated), time, ownAfterMillis));
  }

  private void commit(BackupCatalog next) {
    metadata =
        MetadataChanges.apply(
            MetadataChanges.between(metadata, metadata.withBackups(next)), metadata);
  }

  private String states() {
    return metadata.backups().all().stream()
        .map(it -> it.describe().state().name())
        .toList()
        .toString();
  }
}
