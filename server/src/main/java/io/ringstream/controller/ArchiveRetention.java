package io.ringstream.controller;

import io.ringstream.api.Policy;
import io.ringstream.controller.client.ArchiveFollower;
import io.ringstream.controller.job.JobSizeCache;
import io.ringstream.controller.protocol.ControllerMessages.HistoryPage;
import io.ringstream.controller.protocol.ControllerMessages.PullHistory;
import io.ringstream.controller.state.ControllerState;
import io.ringstream.controller.state.NextControllerState;
import io.ringstream.metadata.ArchiveLog;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.JobAndAuditArchive;
import io.ringstream.metadata.JobList;
import io.ringstream.metadata.JobRecord;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.IntPredicate;

/**
 * Hands settled jobs and audit entries to the nodes, and takes them out of the controller's state
 * once the nodes have them on disk.
 */
final class ArchiveRetention {
  // A backup, a cursor or a count reads at an older watermark, and needs the jobs that have come
  // since. The metadata keeps at most this many for them.
  static final int KEPT_JOBS = 128;
  private static final long KEPT_BYTES = 256 << 10;

  private final IntPredicate isUp;
  private final JobSizeCache weights = new JobSizeCache();
  private final Map<Integer, PullHistory> saved = new HashMap<>();

  ArchiveRetention(IntPredicate isUp) {
    this.isUp = isUp;
  }

  /**
   * Serves a node's pull: the request says what the node has on disk, and the reply has the records
   * that follow.
   */
  HistoryPage pull(ControllerState state, PullHistory request) {
    ClusterMetadata metadata = state.metadata();
    if (metadata.membership().member(request.node()).isEmpty()) {
      return new HistoryPage(List.of(), List.of(), false);
    }
    saved.put(request.node(), request);
    boolean hasJobs = request.jobs() >= metadata.jobs().retired();
    boolean hasAudit = request.audit() >= state.auditArchived();
    return new HistoryPage(
        hasJobs
            ? page(
                metadata.jobs().between((int) request.jobs(), metadata.jobs().settled()),
                JobAndAuditArchive::entry)
            : List.of(),
        hasAudit
            ? page(
                state.audit().stream().filter(entry -> entry.number() > request.audit()).toList(),
                JobAndAuditArchive::entry)
            : List.of(),
        !hasJobs || !hasAudit);
  }

  /** {@code purgedThrough} is how many of the first jobs every member has purged. */
  void reconcile(NextControllerState pendingState, int purgedThrough) {
    retireJobs(pendingState, purgedThrough);
    ClusterMetadata metadata = pendingState.metadata();
    List<Integer> up = metadata.membership().memberIds().stream().filter(isUp::test).toList();
    List<Integer> controllerGroup = metadata.placements().control().holders();
    // The audit log must not wait for a lost node, and must be as safe as it was in the
    // controller's log.
    if (2 * controllerGroup.stream().filter(up::contains).count() > controllerGroup.size()) {
      pendingState.forgetAudit(
          up.stream().mapToLong(node -> savedBy(node).audit()).min().orElse(0));
    }
  }

  private void retireJobs(NextControllerState pendingState, int purgedThrough) {
    ClusterMetadata metadata = pendingState.metadata();
    long everywhere =
        metadata.membership().memberIds().stream()
            .mapToLong(node -> savedBy(node).jobs())
            .min()
            .orElse(0);
    int safe = (int) Math.min(everywhere, purgedThrough);
    if (safe <= metadata.jobs().retired()) {
      return;
    }
    List<JobRecord> recent = metadata.jobs().between(needless(metadata), metadata.jobs().settled());
    int fitting = JobRecord.asManyAsFit(recent.reversed(), KEPT_BYTES, weights::bytes).size();
    int through = Math.min(safe, metadata.jobs().settled() - Math.min(fitting, KEPT_JOBS));
    if (through > metadata.jobs().retired()) {
      pendingState.revise(metadata.retiring(through));
      weights.forget(through);
    }
  }

  /**
   * How many of the first jobs no reader needs. Most cuts end the reads before them, but aging's
   * count goes on, and must know how many links they have dropped.
   */
  private static int needless(ClusterMetadata metadata) {
    JobList jobs = metadata.jobs();
    boolean ages =
        metadata.retention().policies().values().stream()
            .anyMatch(stored -> stored.policy() instanceof Policy.Aging);
    return jobs.between(0, ages ? 0 : jobs.lastPurgedCut()).stream()
        .filter(JobRecord::endsEarlierReads)
        .mapToInt(JobRecord::number)
        .reduce(jobs.retired(), Math::max);
  }

  private PullHistory savedBy(int node) {
    return saved.getOrDefault(node, new PullHistory(node, 0, 0));
  }

  private static <T> List<ArchiveLog.Entry> page(
      List<T> records, Function<T, ArchiveLog.Entry> encode) {
    var page = new ArrayList<ArchiveLog.Entry>();
    for (long bytes = 0; page.size() < records.size() && bytes < ArchiveFollower.PAGE_BYTES; ) {
      page.add(encode.apply(records.get(page.size())));
      bytes += page.getLast().bytes().length;
    }
    return page;
  }
}
