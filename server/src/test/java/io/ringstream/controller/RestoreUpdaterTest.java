package io.ringstream.controller;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ringstream.api.AuditEntry;
import io.ringstream.api.Backup;
import io.ringstream.api.Realm;
import io.ringstream.api.Refusal;
import io.ringstream.api.Restore;
import io.ringstream.api.Token;
import io.ringstream.controller.protocol.RestoreMessages.AdvanceRestore;
import io.ringstream.controller.protocol.RestoreMessages.ReportRestore;
import io.ringstream.controller.protocol.RestoreMessages.Restored;
import io.ringstream.controller.state.ControllerState;
import io.ringstream.controller.state.NextControllerState;
import io.ringstream.metadata.AccessTokens;
import io.ringstream.metadata.ClockJump;
import io.ringstream.metadata.JobRecord;
import io.ringstream.metadata.StoredRealm;
import io.ringstream.metadata.StoredRestore;
import io.ringstream.metadata.StoredRestore.Progress;
import io.ringstream.metadata.TestMetadata;
import io.ringstream.platform.codec.FeatureLevels;
import io.ringstream.service.Author;
import io.ringstream.watch.WatchState;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RestoreUpdaterTest {
  private static final Backup.Safeguards SAFEGUARDS =
      new Backup.Safeguards(
          List.of(new Backup.Jump(10, 50, 40)),
          List.of(new Backup.ShutOut("user:eve", List.of("7"))),
          new Backup.Learned(Map.of("corp.example", "corp"), List.of(), List.of()));

  private final NextControllerState state =
      new NextControllerState(
          new ControllerState(
              1,
              TestMetadata.founding(1),
              ControllerState.Ledger.empty(1),
              List.of(),
              WatchState.EMPTY));

  @Test
  void questionsWaitForTheForestAndBackupsForTheEnd() {
    start("monday", false);
    advance(progress().at(Restore.Step.LINKS));
    assertThat(state.metadata().forests().serving().wasDiscarded()).isTrue();
    advance(progress().withLinks(1_000).at(Restore.Step.FOREST));
    assertThatThrownBy(state.metadata()::requireRestoredLinks).hasMessageContaining("1,000 of");

    advance(progress().at(Restore.Step.FINISHING));
    state.metadata().requireRestoredLinks();
    assertThatThrownBy(state.metadata()::requireNoUnfinishedRestore).isInstanceOf(Refusal.class);

    advance(progress().failing("A watch is damaged."));
    state.metadata().requireNoUnfinishedRestore();
    assertThat(restore().describe().complete()).isFalse();
  }

  @Test
  void noneBeginsWhileANodeMayStillGoBack() {
    state.revise(state.metadata().withFeatureLevel(FeatureLevels.SECOND));

    assertThatThrownBy(() -> start("monday", false)).hasMessageContaining("upgrade finalize");
    assertThat(state.metadata().restore()).isNull();
  }

  @Test
  void aRepeatChangesNothingAndAFailedRestoreGoesOnOnlyWhenResumed() {
    start("monday", false);
    advance(progress().withLinks(7).at(Restore.Step.LINKS));
    StoredRestore running = restore();
    start("monday", false);
    assertThat(restore()).isEqualTo(running);

    advance(progress().failing("A page is damaged."));
    assertThatThrownBy(() -> start("monday", false)).hasMessageContaining("--resume");
    start("monday", true);
    assertThat(progress()).isEqualTo(running.progress());
  }

  @Test
  void anotherBackupMayFollowOnlyAFailureBeforeTheLinks() {
    start("monday", false);
    assertThatThrownBy(() -> start("tuesday", true)).hasMessageContaining("not from this backup");
    advance(progress().failing("A hold differs."));

    start("tuesday", false);
    advance(progress().at(Restore.Step.LINKS));
    advance(progress().failing("A page is damaged."));
    assertThatThrownBy(() -> start("monday", true)).hasMessageContaining("not from this backup");
  }

  @Test
  void aSentRestoreHoldsBackAnswersUntilTheNodesHaveBuiltItsForest() {
    for (Restore.Step step :
        List.of(Restore.Step.PREPARING, Restore.Step.LINKS, Restore.Step.FOREST)) {
      report("monday", step);
      assertThatThrownBy(state.metadata()::requireRestoredLinks).hasMessageContaining("--resume");
      assertThatThrownBy(() -> report("monday", Restore.Step.FINISHED))
          .hasMessageContaining("still at");
      assertThat(restore().isUpToTheNodes()).isEqualTo(step == Restore.Step.FOREST);
    }
    assertThat(state.metadata().forests().serving().wasDiscarded()).isTrue();
    advance(progress().at(Restore.Step.FINISHING));
    assertThatThrownBy(() -> report("tuesday", Restore.Step.FINISHED))
        .hasMessageContaining("not from this backup");
    assertThatThrownBy(state.metadata()::requireNoUnfinishedRestore).isInstanceOf(Refusal.class);

    report("monday", Restore.Step.FINISHED);
    report("monday", Restore.Step.LINKS);

    assertThat(restore().describe().complete()).isTrue();
  }

  @Test
  void theClocksJumpsAndWhoIsShutOutComeBackBeforeTheLinks() {
    var own = new ClockJump(100, 300, 200);
    state.revise(state.metadata().withClockJumps(List.of(own)));

    report("monday", Restore.Step.PREPARING);
    report("monday", Restore.Step.LINKS);
    report("monday", Restore.Step.LINKS);

    assertThat(state.metadata().clockJumps()).containsExactly(new ClockJump(10, 50, 40), own);
    assertThat(state.metadata().access().signOn().shutOutPeople()).isEqualTo(SAFEGUARDS.shutOut());
    assertThat(state.metadata().naming().realms())
        .containsEntry("corp.example", StoredRealm.settled("corp", Realm.State.CLAIMED));
  }

  @ParameterizedTest
  @CsvSource({"3, 3, 0, false", "4, 3, 0, true", "3, 2, 1, true", "3, 0, 0, true"})
  void aClusterHasNoLinksOnceACutHasDroppedAllThatWereSaved(
      long saved, long dropped, long kept, boolean hasLinks) {
    var done = new JobRecord.Done(5, dropped, kept, true);
    var cut = new JobRecord(1, TestMetadata.largeCut(1), 4, new long[] {3}, done);
    var ledger =
        new ControllerState.Ledger(
            5, new long[] {saved}, List.of(List.of()), Map.of(), List.of(), null);
    var tested =
        new ControllerState(
            1, TestMetadata.founding(1).with(cut), ledger, List.of(), WatchState.EMPTY);

    assertThat(RestoreUpdater.hasLinks(new NextControllerState(tested))).isEqualTo(hasLinks);

    start("trial", false);
    advance(progress().at(Restore.Step.LINKS));
    var afterATrial = new NextControllerState(tested);
    afterATrial.revise(tested.metadata().withRestore(restore()));
    assertThat(RestoreUpdater.hasLinks(afterATrial)).isEqualTo(saved > 0);
  }

  @Test
  void aRestoreWhoseLinksWereAllCutIsNotReportedAsDoneAgain() {
    start("monday", false);
    advance(progress().at(Restore.Step.FINISHED));
    start("monday", false);

    var done = new JobRecord.Done(5, 500, 0, true);
    state.revise(
        state
            .metadata()
            .with(new JobRecord(1, TestMetadata.largeCut(1), 4, new long[] {500}, done)));

    assertThatThrownBy(() -> start("monday", false)).hasMessageContaining("use a new one");
  }

  @Test
  void resumingAFinishedRestoreForgetsOnlyTheNotesOfTheStepThatItRepeats() {
    start("monday", false);
    advance(
        progress().noting(List.of("No hold."), false).at(Restore.Step.FINISHING).keepingNotes());
    advance(progress().noting(List.of("No tokens."), true).at(Restore.Step.FINISHED));

    start("monday", true);
    advance(progress().at(Restore.Step.FINISHED));

    assertThat(restore().describe().notes()).containsExactly("No hold.");
    assertThat(restore().describe().complete()).isFalse();
  }

  @Test
  void auditEntriesComeOnceWhoeverRepeatsThem() {
    start("monday", false);
    var old = new AuditEntry(9, Instant.ofEpochSecond(5), "kim", "cut.ordered", "old", "true");
    var request =
        new AdvanceRestore(
            restore(),
            progress().withAudit(9),
            new Restored(List.of(), Map.of(), List.of(old), null));

    RestoreUpdater.advance(state, request);
    RestoreUpdater.advance(state, request);
    advance(progress().withAudit(10));

    assertThatThrownBy(() -> RestoreUpdater.advance(state, request)).isInstanceOf(Refusal.class);
    assertThat(state.toRound().recorded())
        .filteredOn(entry -> entry.by().equals("kim"))
        .containsExactly(new AuditEntry(2, old.at(), "kim", "restored.cut.ordered", "old", "true"));
  }

  @Test
  void noTokenOfTheBackupReplacesOneOfTheClusterOrUndoesARevocation() {
    Token admin = token("admin", "new");
    Token own = token("desk", "own");
    Token sensor = token("sensor", "old sensor");
    AccessTokens before =
        AccessTokens.EMPTY.with(admin).with(own).with(token("thief", "stolen")).without("thief");

    AccessTokens after =
        before.withRestored(
            List.of(
                token("admin", "old"),
                token("desk", "old desk"),
                token("thief", "stolen"),
                token("twin", "own"),
                sensor));

    assertThat(after.tokens()).containsExactly(admin, own, sensor);
  }

  private static Token token(String name, String hash) {
    return new Token(name, Token.Role.ADMIN, hash, null, "admin", Instant.EPOCH);
  }

  private void start(String backup, boolean resume) {
    RestoreUpdater.start(
        state,
        new StoredRestore.Request(
            new StoredRestore.Source("manifests/" + backup, backup, 0, 1_000),
            new Restore.Options("s3://bucket", backup, false, false, resume),
            "admin",
            0));
  }

  private void report(String backup, Restore.Step step) {
    var report = new Restore.Report(backup, 1_000, step, true, false, SAFEGUARDS, false);
    SentRestoreUpdater.report(state, new ReportRestore(report, 0, Author.cluster("admin")));
  }

  private void advance(Progress next) {
    RestoreUpdater.advance(state, new AdvanceRestore(restore(), next, Restored.NOTHING));
  }

  private StoredRestore restore() {
    return Objects.requireNonNull(state.metadata().restore());
  }

  private Progress progress() {
    return restore().progress();
  }
}
