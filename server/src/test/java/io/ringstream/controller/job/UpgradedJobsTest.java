package io.ringstream.controller.job;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ringstream.api.Job;
import io.ringstream.api.Link;
import io.ringstream.controller.protocol.ControllerMessages.CancelJob;
import io.ringstream.controller.protocol.ControllerMessages.SetHold;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.JobAndAuditArchive;
import io.ringstream.metadata.JobRecord;
import io.ringstream.metadata.JobSpec;
import io.ringstream.metadata.RingAssignment;
import io.ringstream.metadata.StageAssignment;
import io.ringstream.metadata.StoredHold;
import io.ringstream.model.Chunks;
import io.ringstream.platform.codec.CborCodec;
import io.ringstream.predicate.Formula;
import io.ringstream.predicate.IntExpr;
import io.ringstream.predicate.ZonePinner;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The controller starts with jobs as version 0.2.0 left them. */
class UpgradedJobsTest extends JobQueueFixture {
  private static final Instant NOON = Instant.parse("2026-07-01T12:00:00Z");
  private static final JobSpec EVIDENCE =
      spec(Job.Kind.TAGGING, "evidence", "src == 'a'", "case", "root");
  private static final String SPARING = "!('case' in tags)";
  private static final JobRecord.Failed NO_ROOM = new JobRecord.Failed("no room");

  @TempDir private Path folder;

  @ParameterizedTest
  @CsvSource({"true, true", "true, false", "false, true", "false, false"})
  void aCutBehindATaggingThatEndedWithoutItsTagsDoesNotRun(boolean hasFailed, boolean isRetired) {
    inherit(EVIDENCE, hasFailed ? NO_ROOM : new JobRecord.Cancelled());
    inherit(cut("weekly", SPARING), new JobRecord.Queued());
    inherit(cut("unrelated", "!('other' in tags)"), new JobRecord.Queued());
    if (isRetired) {
      retireTheEvidence();
    }

    upgrade();

    assertThat(job("weekly").state().toString()).contains("tags of the tagging evidence");
    assertThat(job("unrelated").state()).isInstanceOf(JobRecord.Running.class);
  }

  @Test
  void norIfTheHistoryOfJobsIsMissing() {
    inherit(EVIDENCE, NO_ROOM);
    inherit(cut("weekly", SPARING), new JobRecord.Queued());
    commit(next -> next.revise(next.metadata().retiring(1)));

    upgrade();

    assertThat(job("weekly").state()).isInstanceOf(JobRecord.Failed.class);
  }

  @Test
  void theFailureStopsLaterCutsUntilItIsDismissed() {
    inherit(EVIDENCE, NO_ROOM);
    upgrade();
    assertThatThrownBy(() -> place(cut("weekly", SPARING))).hasMessageContaining("evidence");

    withdraw(Job.Kind.TAGGING, "evidence", ADMIN);
    place(cut("weekly", SPARING));
    commit(next -> InheritedJobs.takeOver(next, new JobAndAuditArchive(folder), 0));

    assertThat(job("weekly").hasEnded()).isFalse();
  }

  @Test
  void soDoesARetiredOne() {
    inherit(EVIDENCE, NO_ROOM);
    retireTheEvidence();
    upgrade();

    assertThatThrownBy(() -> place(cut("weekly", SPARING))).hasMessageContaining("evidence");
  }

  @Test
  void aRetiredFailureEndsWhenItIsOrderedAgain() {
    soDoesARetiredOne();

    place(spec(Job.Kind.TAGGING, "again", "src == 'a'", "case", "root"));
    place(cut("weekly", SPARING));

    assertThat(state().metadata().retiredFailures()).isEmpty();
  }

  @Test
  void orWhenItIsDismissed() {
    soDoesARetiredOne();
    var found = new JobAndAuditArchive(folder).lookUp(Job.Kind.TAGGING, "evidence");

    commit(
        next ->
            scheduler.withdraw(next, new CancelJob(Job.Kind.TAGGING, "evidence", ADMIN, 0, found)));
    place(cut("weekly", SPARING));

    assertThat(state().audit()).anyMatch(entry -> entry.action().equals("tagging.dismissed"));
  }

  @Test
  void aCutRunsIfTheTaggingWasRepeatedOrWasCancelledLongBefore() {
    inherit(
        spec(Job.Kind.TAGGING, "typo", "src == 'b'", "case", "root"), new JobRecord.Cancelled());
    inherit(EVIDENCE, NO_ROOM);
    inherit(
        spec(Job.Kind.TAGGING, "again", "src == 'a'", "case", "root"),
        new JobRecord.Done(3, 0, 0, false));
    inherit(cut("weekly", SPARING), new JobRecord.Queued());

    upgrade();

    assertThat(job("weekly").state()).isInstanceOf(JobRecord.Running.class);
  }

  @Test
  void onlyTheJobsThatHadEndedCountAsDoneByTheEarlierRelease() {
    inherit(cut("done", SPARING), new JobRecord.Done(1, 0, 0, false));
    inherit(cut("weekly", SPARING), new JobRecord.Queued());

    upgrade();
    withdraw(Job.Kind.CUT, "weekly", ADMIN);

    assertThat(state().metadata().jobsEndedBeforeUpgrade()).isOne();
  }

  @ParameterizedTest
  @CsvSource({"MUTE, false", "MUTE, true", "CUT, false", "CUT, true"})
  void aForestThatMayHaveMissedATagIsBuiltAgain(Job.Kind kind, boolean isRetired) {
    layOutTheForest();
    inherit(EVIDENCE, new JobRecord.Done(1, 0, 0, false));
    inherit(spec(kind, "rest", SPARING, null, "root"), new JobRecord.Done(2, 0, 0, false));
    if (isRetired) {
      retireTheEvidence();
    }

    upgrade();

    assertThat(state().metadata().building()).isNotNull();
    assertThat(job("rebuild-after-upgrade").spec().formula())
        .isEqualTo(new Formula.Constant(false));
  }

  @Test
  @ExpectedToFail("If the rebuild after an upgrade fails, nothing orders it again")
  void thatRebuildIsTriedAgainIfItFails() {
    layOutTheForest();
    inherit(EVIDENCE, new JobRecord.Done(1, 0, 0, false));
    inherit(cut("rest", SPARING), new JobRecord.Done(2, 0, 0, false));
    upgrade();

    JobRecord rebuild = job("rebuild-after-upgrade");
    commit(next -> JobScheduler.end(next, rebuild, new JobRecord.Failed("No room.")));
    reconcile();

    assertThat(state().metadata().building()).isNotNull();
  }

  @Test
  void thatRebuildOutlastsAHold() {
    layOutTheForest();
    inherit(EVIDENCE, new JobRecord.Done(1, 0, 0, false));
    inherit(cut("rest", SPARING), new JobRecord.Done(2, 0, 0, false));
    upgrade();

    commit(next -> HoldUpdater.set(next, new SetHold("case", "true", 4, ADMIN, 0)));
    reconcile();

    assertThat(state().metadata().building()).isNotNull();
  }

  @Test
  void oneThatDependsOnNoAddedTagIsNot() {
    layOutTheForest();
    inherit(cut("before", SPARING), new JobRecord.Done(1, 0, 0, false));
    inherit(EVIDENCE, new JobRecord.Done(2, 0, 0, false));
    inherit(cut("after", "src == 'b'"), new JobRecord.Done(3, 0, 0, false));
    inherit(cut("cancelled", SPARING), new JobRecord.Cancelled());

    upgrade();

    assertThat(state().metadata().placedJobs()).isEqualTo(4);
  }

  /** Renaming the zone stands for a node that has other rules under that name. */
  @Test
  void aJobWithANamedZoneMeansTheSameOnEveryNode() {
    String cel = "time.getHours('Europe/Paris') == 14";
    var withoutRules =
        new Formula.Equal(
            new IntExpr.TimePart(IntExpr.Part.HOUR, "Europe/Paris", null), new IntExpr.Whole(14));
    inherit(
        new JobSpec(Job.Kind.CUT, "lunch", cel, withoutRules, null, "root", 0),
        new JobRecord.Queued());

    upgrade();

    ClusterMetadata here = state().metadata();
    byte[] renamed =
        new String(CborCodec.encode(here), ISO_8859_1)
            .replace("Europe/Paris", "Europe/Minsk")
            .getBytes(ISO_8859_1);
    assertThat(matchesNoon(here)).isTrue();
    assertThat(matchesNoon(CborCodec.decode(renamed, ClusterMetadata.class))).isTrue();
  }

  @Test
  void theHoldsOfACutShareOneCopyOfEachZonesRules() {
    String cel = "time.getHours('Europe/Paris') == 14";
    var holds = new Formula.Or(Collections.nCopies(200, formula(cel)));

    JobSpec spec = cut("weekly", "true").sparing(holds);

    assertThat(StoredHold.bytesOf(cel, formula(cel))).isLessThan(200);
    assertThat(CborCodec.encode(spec).length).isLessThan(30_000);
    assertThat(ZonePinner.pin(spec.held(), spec.heldZones())).isEqualTo(holds);
  }

  private void layOutTheForest() {
    var host = new StageAssignment(0, 1, List.of());
    var ring = new RingAssignment(host, 0, List.of(host));
    commit(next -> next.revise(next.metadata().with(next.metadata().serving().with(ring))));
  }

  private void retireTheEvidence() {
    new JobAndAuditArchive(folder)
        .jobs()
        .append(0, List.of(JobAndAuditArchive.entry(job("evidence"))));
    commit(next -> next.revise(next.metadata().retiring(1)));
  }

  private void upgrade() {
    commit(next -> next.revise(next.metadata().withInheritedZones(null)));
    commit(next -> InheritedJobs.takeOver(next, new JobAndAuditArchive(folder), 0));
    reconcile();
  }

  private void inherit(JobSpec spec, JobRecord.State state) {
    commit(
        next -> {
          int number = next.metadata().placedJobs() + 1;
          var job = new JobRecord(number, spec, next.nextWatermark(), next.positions(), state);
          next.revise(next.metadata().with(job));
        });
  }

  private static boolean matchesNoon(ClusterMetadata metadata) {
    var link = new Link("a", "b", NOON, "", List.of());
    return metadata
        .predicateOf(metadata.jobs().getFirst().spec().formula())
        .matches(Chunks.of(List.of(link)))
        .get(0);
  }
}
