package io.ringstream.controller.job;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.api.Job;
import io.ringstream.api.Link;
import io.ringstream.metadata.JobRecord;
import io.ringstream.metadata.JobSpec;
import io.ringstream.model.Chunks;
import io.ringstream.platform.codec.CborCodec;
import io.ringstream.predicate.Formula;
import io.ringstream.predicate.IntExpr;
import io.ringstream.predicate.eval.LinkPredicate;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The controller starts with jobs as version 0.2.0 left them. */
class UpgradedJobsTest extends JobQueueFixture {
  private static final Instant NOON = Instant.parse("2026-07-01T12:00:00Z");

  @Test
  @ExpectedToFail(
      "A cut that waits behind a tagging that failed before the upgrade runs without its tags")
  void aCutBehindAFailedTaggingDoesNotRun() {
    inherit(
        spec(Job.Kind.TAGGING, "evidence", "src == 'a'", "case", "root"),
        new JobRecord.Failed("no room"));
    inherit(cut("weekly", "!('case' in tags)"), new JobRecord.Queued());

    reconcile();

    assertThat(job("weekly").state()).isNotInstanceOf(JobRecord.Running.class);
  }

  /** Renaming the zone stands for a node that has other rules under that name. */
  @Test
  @ExpectedToFail("A job that 0.2.0 stored with a named time zone uses each node's own rules")
  void aJobWithANamedZoneMeansTheSameOnEveryNode() {
    String cel = "time.getHours('Europe/Paris') == 14";
    var withoutRules =
        new Formula.Equal(
            new IntExpr.TimePart(IntExpr.Part.HOUR, "Europe/Paris", null), new IntExpr.Whole(14));
    inherit(
        new JobSpec(Job.Kind.CUT, "lunch", cel, withoutRules, null, "root", 0),
        new JobRecord.Queued());

    reconcile();

    JobSpec here = job("lunch").spec();
    byte[] renamed =
        new String(CborCodec.encode(here), ISO_8859_1)
            .replace("Europe/Paris", "Europe/Minsk")
            .getBytes(ISO_8859_1);
    assertThat(matchesNoon(CborCodec.decode(renamed, JobSpec.class))).isEqualTo(matchesNoon(here));
  }

  private void inherit(JobSpec spec, JobRecord.State state) {
    commit(
        next -> {
          int number = next.metadata().placedJobs() + 1;
          var job = new JobRecord(number, spec, next.nextWatermark(), next.positions(), state);
          next.revise(next.metadata().with(job));
        });
  }

  private static boolean matchesNoon(JobSpec spec) {
    var link = new Link("a", "b", NOON, "", List.of());
    return LinkPredicate.of(spec.formula()).matches(Chunks.of(List.of(link))).get(0);
  }
}
