package io.ringstream.migration;

import io.ringstream.api.Job;
import io.ringstream.controller.state.AuditEntryBuilder;
import io.ringstream.controller.state.NextControllerState;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.JobAndAuditArchive;
import io.ringstream.metadata.JobRecord;
import io.ringstream.metadata.UpgradeReview;
import io.ringstream.migration.MigrationMessages.ReadReviewProgress;
import io.ringstream.migration.MigrationMessages.ReviewFindings;
import io.ringstream.migration.MigrationMessages.ReviewProgress;
import io.ringstream.platform.loop.LoopRpc;
import io.ringstream.platform.rpc.RpcException;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Waits until every replica has done its part of an {@link UpgradeReview}, and acts on what they
 * found.
 */
final class ClusterReview {
  private static final Logger LOG = LoggerFactory.getLogger(ClusterReview.class);
  private static final Duration WARN_FOR = Duration.ofDays(30);
  private static final long ARCHIVE_PAGE_BYTES = 1 << 20;
  private static final String LISTS = "shard-*/" + MigrationReport.REVIEW_FOLDER;

  private final NodePolls<ReviewProgress> polls;
  private final JobAndAuditArchive archive;
  private final InstantSource calendar;

  private record Replica(int node, int shard) {}

  ClusterReview(LoopRpc main, JobAndAuditArchive archive, InstantSource calendar) {
    this.polls = new NodePolls<>(main, new ReadReviewProgress(), new ReviewProgress(Map.of()));
    this.archive = archive;
    this.calendar = calendar;
  }

  /** Returns whether links have changed, so that the groups must be built again. */
  boolean reconcile(NextControllerState pendingState) {
    return switch (pendingState.metadata().inheritance().migration().review()) {
      case UpgradeReview.Reading reading -> awaitReplicas(pendingState, reading);
      case UpgradeReview.Reported reported when reported.untilMillis() <= calendar.millis() -> {
        enter(pendingState, null);
        yield false;
      }
      case UpgradeReview.Reported _ -> false;
      case null -> false;
    };
  }

  private boolean awaitReplicas(NextControllerState pendingState, UpgradeReview.Reading reading) {
    ClusterMetadata metadata = pendingState.metadata();
    List<Replica> replicas =
        IntStream.range(0, reading.ends().size())
            .boxed()
            .flatMap(
                shard ->
                    metadata.placements().placement(shard).holders().stream()
                        .map(node -> new Replica(node, shard)))
            .toList();
    List<Replica> awaited = replicas.stream().filter(it -> findingsOf(it).isEmpty()).toList();
    awaited.forEach(replica -> polls.poll(replica.node()));
    if (!awaited.isEmpty()) {
      return false;
    }
    List<Integer> mixed = nodesWith(replicas, ReviewFindings::wasPurgedAgain);
    List<Integer> doubtful = nodesWith(replicas, it -> it.doubtfulLinks() > 0);
    List<Integer> differing = nodesWith(replicas, it -> it.differingLinks() > 0);
    var warnings = new ArrayList<String>();
    if (!mixed.isEmpty()) {
      warnings.add(
          "The folders of nodes %s were mixed from two moments under an earlier release, and had missed a purge. It was repeated, and the groups are built again."
              .formatted(mixed));
    }
    if (!doubtful.isEmpty()) {
      warnings.add(
          "A cut from before version 0.2.1 named a time zone, and by today's rules it would drop links that are still stored. Nodes %s list them as doubtful in %s. Cut them if they should be gone."
              .formatted(doubtful, LISTS));
    }
    if (!differing.isEmpty()) {
      warnings.add(
          "Version 0.1 left replicas of one shard with different links. Nodes %s list their own in %s. To keep a link, send it again."
              .formatted(differing, LISTS));
    }
    warnings.forEach(
        warning ->
            pendingState
                .audit()
                .record(AuditEntryBuilder.CLUSTER, "upgrade.reviewed", "links", warning));
    LOG.info("The links of earlier releases are reviewed, with {} findings", warnings.size());
    if (warnings.isEmpty()) {
      countEmptyBatches(pendingState, reading, replicas);
    }
    enter(
        pendingState,
        warnings.isEmpty()
            ? null
            : new UpgradeReview.Reported(warnings, calendar.millis() + WARN_FOR.toMillis()));
    return !mixed.isEmpty();
  }

  /**
   * Releases before 0.2.1 did not count the batches without links. Each took a position that has no
   * link and that no cut has emptied. A later cut would hide how many there were.
   */
  private void countEmptyBatches(
      NextControllerState pendingState, UpgradeReview.Reading reading, List<Replica> replicas) {
    ClusterMetadata metadata = pendingState.metadata();
    var stored = new TreeMap<Integer, Long>();
    replicas.forEach(
        it -> stored.merge(it.shard(), findingsOf(it).orElseThrow().storedLinks(), Math::max));
    try {
      if (dropped(metadata, reading.jobs(), metadata.jobs().placed()) == 0) {
        long vacant =
            reading.ends().stream().mapToLong(Long::longValue).sum()
                - stored.values().stream().mapToLong(Long::longValue).sum();
        long uncounted = vacant - dropped(metadata, 0, reading.jobs()) - reading.emptyBatches();
        pendingState.countEmptyBatches(Math.max(0, uncounted));
      }
    } catch (RpcException archiveIncomplete) {
      // The count stays as it is.
    }
  }

  /** How many links the cuts after one number, up to another, have dropped. */
  private long dropped(ClusterMetadata metadata, int after, int through) {
    int retired = Math.min(through, metadata.jobs().retired());
    long links = droppedBy(metadata.jobs().between(Math.max(after, retired), through));
    for (int read = after; read < retired; ) {
      List<JobRecord> page = archive.jobsAfter(read, ARCHIVE_PAGE_BYTES);
      if (page.isEmpty()) {
        throw RpcException.declined(JobAndAuditArchive.INCOMPLETE);
      }
      links += droppedBy(page.stream().filter(job -> job.number() <= retired).toList());
      read = page.getLast().number();
    }
    return links;
  }

  private static long droppedBy(List<JobRecord> jobs) {
    return jobs.stream()
        .filter(job -> job.kind() == Job.Kind.CUT)
        .mapToLong(job -> job.state() instanceof JobRecord.Done done ? done.dropped() : 0)
        .sum();
  }

  private List<Integer> nodesWith(List<Replica> replicas, Predicate<ReviewFindings> found) {
    return replicas.stream()
        .filter(it -> findingsOf(it).filter(found).isPresent())
        .map(Replica::node)
        .distinct()
        .sorted()
        .toList();
  }

  private Optional<ReviewFindings> findingsOf(Replica replica) {
    return Optional.ofNullable(polls.latest(replica.node()).findings().get(replica.shard()));
  }

  private static void enter(NextControllerState pendingState, @Nullable UpgradeReview review) {
    ClusterMetadata metadata = pendingState.metadata();
    pendingState.revise(
        metadata.withMigration(metadata.inheritance().migration().withReview(review)));
  }
}
