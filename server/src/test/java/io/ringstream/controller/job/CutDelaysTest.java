package io.ringstream.controller.job;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ringstream.api.Job;
import io.ringstream.metadata.JobRecord;
import io.ringstream.metadata.LaterTaggings;
import io.ringstream.platform.codec.FeatureLevels;
import java.util.List;
import org.junit.jupiter.api.Test;

class CutDelaysTest extends JobQueueFixture {
  private static final String UNLESS_CASE = "src == 'a' && !('case' in tags)";

  @Test
  void aRunningCutIsBuiltAgainOnceAndKeepsItsScope() {
    place(cut("weekly", "src == 'a'").sparing(formula("'case' in tags")));
    reconcile();
    long scope = job("weekly").scope();
    long first = building();

    tag("other", "noise", "true");
    reconcile();
    assertThat(building()).isEqualTo(first);

    tag("evidence", "case", "dst == 'b'");
    reconcile();
    long second = building();
    assertThat(second).isGreaterThan(first);
    assertThat(job("weekly").scope()).isEqualTo(scope);
    assertThat(heededBy("weekly")).containsExactly("evidence");

    assertThatThrownBy(() -> tag("more", "case", "dst == 'c'"))
        .hasMessageContainingAll("weekly", "delayed once");
    tag("evidence", "case", "dst == 'b'");
    assertThat(building()).isEqualTo(second);
  }

  @Test
  void aQueuedCutHeedsTaggingsWithoutDelayUpToALimit() {
    place(cut("running", "src == 'z'"));
    reconcile();
    long first = building();
    place(cut("weekly", UNLESS_CASE));

    for (int i = 0; i < CutDelays.MAX_HEEDED; i++) {
      tag("t" + i, "case", "true");
      String id = "t" + i;
      commit(
          next ->
              JobScheduler.end(
                  next, job(id), new JobRecord.Done(next.nextWatermark(), 0, 0, false)));
    }

    assertThat(heededBy("weekly")).hasSize(CutDelays.MAX_HEEDED);
    assertThat(building()).isEqualTo(first);
    assertThatThrownBy(() -> tag("more", "case", "true")).hasMessageContaining("64 later");
  }

  @Test
  void aCutAlsoHeedsTheTaggingsThatAProtectingOneReadsUnlessTheyWereCancelled() {
    place(cut("weekly", UNLESS_CASE));
    tag("suspects", "suspect", "dst == 'b'");
    tag("withdrawn", "suspect", "dst == 'c'");
    tag("unrelated", "noise", "true");
    withdraw(Job.Kind.TAGGING, "withdrawn", ADMIN);

    tag("evidence", "case", "'suspect' in tags");

    assertThat(heededBy("weekly")).containsExactly("suspects", "evidence");
  }

  @Test
  void aSecondTaggingDoesNotMakeACutForgetACancelledOne() {
    place(cut("weekly", UNLESS_CASE));
    tag("first", "case", "dst == 'b'");
    withdraw(Job.Kind.TAGGING, "first", ADMIN);

    tag("second", "case", "dst == 'c' && !('case' in tags)");

    assertThat(heededBy("weekly")).containsExactly("first", "second");
  }

  @Test
  void aTaggingIsRefusedIfTheCutWouldJudgeItByATagThatWasNeverAdded() {
    place(cut("weekly", UNLESS_CASE));
    tag("suspects", "suspect", "dst == 'b'");
    tag("first", "case", "'suspect' in tags");
    withdraw(Job.Kind.TAGGING, "suspects", ADMIN);

    assertThatThrownBy(() -> tag("second", "case", "!('suspect' in tags)"))
        .hasMessageContainingAll("weekly", "abandoned tagging");
  }

  @Test
  void beforeTheUpgradeIsFinalizedSuchATaggingIsRefused() {
    commit(next -> next.revise(next.metadata().withFeatureLevel(FeatureLevels.SECOND)));
    place(cut("weekly", UNLESS_CASE));

    tag("other", "noise", "true");
    assertThatThrownBy(() -> tag("evidence", "case", "true")).hasMessageContaining("finalized");
    assertThat(job("weekly").spec().later()).isNull();
  }

  @Test
  void aCutFailsIfAnEarlierReleaseAcceptedSuchATagging() {
    place(cut("weekly", UNLESS_CASE));
    JobRecord untold = job("weekly");
    tag("evidence", "case", "true");
    commit(next -> next.revise(next.metadata().with(untold)));

    reconcile();
    reconcile();

    assertThat(job("weekly").state().toString()).contains("Failed", "tagging evidence protects");
  }

  private void tag(String id, String tag, String where) {
    place(spec(Job.Kind.TAGGING, id, where, tag, "root"));
  }

  private long building() {
    return requireNonNull(state().metadata().forests().building()).id();
  }

  private List<String> heededBy(String cut) {
    return job(cut).spec().heeded().taggings().stream().map(LaterTaggings.Tagging::id).toList();
  }
}
