package io.ringstream.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.api.Job;
import io.ringstream.simulation.EventCounts.Event;
import java.util.Collection;
import java.util.List;

/** The rules on the order in which jobs take effect. */
final class JobOrder {
  private JobOrder() {}

  /** The jobs must have ended, and be in the order of their scopes. */
  static void judge(List<Job> jobs, World world) {
    List<Job> done = jobs.stream().filter(job -> job.state() == Job.State.DONE).toList();
    assertThat(done).extracting(Job::watermark).doesNotHaveDuplicates();
    for (int i = 0; i < done.size(); i++) {
      Job job = done.get(i);
      List<Job> before = done.subList(0, i);
      assertThat(job.watermark())
          .as("the watermark of %s", job)
          .isGreaterThanOrEqualTo(job.scope());
      for (Job earlier : before) {
        if (job.watermark() < earlier.watermark()) {
          assertThat(isTagging(job) && !isTagging(earlier) && !mayAMuteReadItsTag(job, before))
              .as("%s may pass %s", job, earlier)
              .isTrue();
          world.happened(Event.TAGGING_PASSED, job);
        } else if (job.watermark() == earlier.watermark() + 1
            && job.kind() == Job.Kind.CUT
            && !isTagging(earlier)) {
          world.happened(Event.JOBS_TOOK_EFFECT_TOGETHER, job);
        }
      }
    }
  }

  /** A tagging's reply names only earlier cuts. */
  static void judgeEarlierCuts(Job tagging, Collection<Job> jobs) {
    assertThat(tagging.earlierCuts())
        .isSubsetOf(
            jobs.stream()
                .filter(job -> job.kind() == Job.Kind.CUT && job.scope() < tagging.scope())
                .map(Job::id)
                .toList());
  }

  private static boolean mayAMuteReadItsTag(Job tagging, List<Job> before) {
    return before.stream()
        .filter(job -> job.kind() == Job.Kind.MUTE && job.predicate().contains("tags"))
        .anyMatch(
            mute ->
                before.stream()
                    .filter(job -> job.kind() == Job.Kind.UNMUTE && job.id().equals(mute.id()))
                    .noneMatch(
                        lift ->
                            lift.scope() > mute.scope() && lift.watermark() < tagging.watermark()));
  }

  private static boolean isTagging(Job job) {
    return job.kind() == Job.Kind.TAGGING;
  }
}
