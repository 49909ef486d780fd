package io.ringstream.controller.job;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.api.Job;
import io.ringstream.controller.protocol.ReportCutSearch;
import io.ringstream.metadata.ForestGeneration;
import io.ringstream.metadata.JobMatchCounts;
import io.ringstream.metadata.JobRecord;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class EmptyCutsTest extends JobQueueFixture {
  @Test
  void aCutThatDropsNothingTakesEffectWithoutABuild() {
    place(cut("c", "src == 'a'"));
    waitARound();
    assertThat(building()).isNull();

    reportNothingFound("c", state().ledger().watermark());

    JobRecord.Done done = (JobRecord.Done) job("c").state();
    assertThat(done.watermark()).isGreaterThan(job("c").scope());
    assertThat(done.dropped()).isZero();
    assertThat(done.counts()).isEqualTo(new JobMatchCounts(7, 7, 0));
    assertThat(state().metadata().forests().serving().id()).isOne();
    assertThat(state().metadata().forests().serving().floor()).isEqualTo(done.watermark());
  }

  @Test
  void aBuildStartsBesideASlowSearchAndEndsWithIt() {
    place(cut("c", "src == 'a'"));
    waitARound();
    nowMillis += EmptyCuts.MAX_WAIT_MILLIS;
    waitARound();
    assertThat(building()).isNotNull();

    reportNothingFound("c", state().ledger().watermark());

    assertThat(job("c").state()).isInstanceOf(JobRecord.Done.class);
    assertThat(building()).isNull();
  }

  @Test
  void aCutOfFalseAlwaysBuilds() {
    place(cut("c", "false"));
    waitARound();
    reportNothingFound("c", state().ledger().watermark());

    assertThat(building()).isNotNull();
  }

  @Test
  void aSearchFromBeforeAnEarlierTaggingProvesNothing() {
    place(spec(Job.Kind.TAGGING, "t", "true", "noise", "root"));
    place(cut("c", "'noise' in tags"));
    long before = state().ledger().watermark();
    finishTagging();

    reportNothingFound("c", before);

    assertThat(job("c").hasEnded()).isFalse();
  }

  @Test
  void aSearchThatMaySeeALaterTaggingProvesNothing() {
    place(cut("c", "size(tags) != 1"));
    place(spec(Job.Kind.TAGGING, "t", "true", "noise", "root"));
    finishTagging();

    reportNothingFound("c", state().ledger().watermark());

    assertThat(job("c").hasEnded()).isFalse();
  }

  @Test
  void itWaitsWhileTheRingsAreFrozenForAnotherSwitch() {
    place(cut("c", "src == 'a'"));
    commit(next -> next.freezeRings(99, 1));

    reportNothingFound("c", state().ledger().watermark());

    assertThat(job("c").hasEnded()).isFalse();
  }

  private void finishTagging() {
    commit(
        next ->
            JobScheduler.end(
                next, job("t"), new JobRecord.Done(next.nextWatermark(), 0, 0, false)));
  }

  private void waitARound() {
    commit(next -> scheduler.reconcile(next, NoWatches.GATE));
  }

  private void reportNothingFound(String cut, long watermark) {
    ForestGeneration serving = state().metadata().forests().serving();
    ring.heard(serving.ringEpochId(), serving.base(), state().ledger().watermark());
    var report = new ReportCutSearch(job(cut).number(), watermark, true, 7);
    commit(next -> scheduler.searched(next, report, NoWatches.GATE));
  }

  private @Nullable ForestGeneration building() {
    return state().metadata().forests().building();
  }
}
