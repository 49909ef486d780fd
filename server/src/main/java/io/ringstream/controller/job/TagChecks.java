package io.ringstream.controller.job;

import io.ringstream.controller.protocol.TagMessages.ReportTagCheck;
import io.ringstream.controller.protocol.TagMessages.SetKnownTags;
import io.ringstream.controller.state.NextControllerState;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.JobQueue;
import io.ringstream.metadata.JobRecord;
import io.ringstream.platform.codec.FeatureLevels;
import io.ringstream.service.ClusterApi;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Keeps a misspelled tag from costing the links that it was to spare. A cut that spares tags takes
 * effect only once {@code job.TagChecker} has looked for them among the stored links.
 */
public final class TagChecks {

  /** Tags that were only seen leave the rest of the list to those that an admin declares. */
  private static final int MAX_REMEMBERED = ClusterApi.Jobs.MAX_KNOWN_TAGS / 2;

  /** By the number of the cut. A new active controller is told again. */
  private final Map<Integer, ReportTagCheck> passed = new HashMap<>();

  public static void declare(NextControllerState pendingState, SetKnownTags request) {
    ClusterMetadata metadata = pendingState.metadata();

    List<String> tags = request.tags().stream().distinct().sorted().toList();
    if (!tags.equals(metadata.retention().knownTags())) {
      pendingState.reviseIfItFits(metadata.withKnownTags(tags));
      pendingState.audit().record(request.by(), "known-tags.set", "", String.join(", ", tags));
    }
  }

  boolean isAwaitedBy(ClusterMetadata metadata, JobRecord job) {
    ReportTagCheck report = passed.get(job.number());
    return report == null
        ? !job.spec().sparedTags().isEmpty()
        : !report.covers(new JobQueue(metadata).taggingsAfter(job));
  }

  void checked(NextControllerState pendingState, ReportTagCheck report) {
    List<JobRecord> cuts = new JobQueue(pendingState.metadata()).unfinishedCuts();
    passed.keySet().retainAll(cuts.stream().map(JobRecord::number).toList());
    for (JobRecord cut : cuts) {
      if (cut.number() != report.cut() || report.equals(passed.get(cut.number()))) {
        continue;
      }
      remember(pendingState, report.seen());
      if (report.missing() == null) {
        passed.put(cut.number(), report);
      } else {
        JobScheduler.end(pendingState, cut, failure(report.missing()));
      }
    }
  }

  private static void remember(NextControllerState pendingState, List<String> seen) {
    ClusterMetadata metadata = pendingState.metadata();
    List<String> known = metadata.retention().knownTags();
    List<String> all =
        Stream.concat(known.stream(), seen.stream())
            .distinct()
            .limit(MAX_REMEMBERED)
            .sorted()
            .toList();
    if (metadata.featureLevel() >= FeatureLevels.THIRD && all.size() > known.size()) {
      pendingState.revise(metadata.withKnownTags(all));
    }
  }

  private static JobRecord.Failed failure(String missing) {
    return new JobRecord.Failed("It would drop tagged links, while it or a hold spares " + missing);
  }
}
