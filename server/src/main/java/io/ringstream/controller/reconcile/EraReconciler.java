package io.ringstream.controller.reconcile;

import static java.util.Objects.requireNonNull;

import io.ringstream.controller.state.ChangeFeed;
import io.ringstream.controller.state.HeadReportTracker;
import io.ringstream.controller.state.NextControllerState;
import io.ringstream.controller.state.NodeLiveness;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.ForestGeneration;
import io.ringstream.metadata.HomeAssignment;
import io.ringstream.metadata.HomeLineup;
import io.ringstream.metadata.RingAssignment;
import io.ringstream.metadata.RingCheckpoint;
import io.ringstream.metadata.SlowNode;
import io.ringstream.platform.rpc.RpcException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The part of {@link RingReconciler} that looks after eras and homes. A generation has no copies of
 * what is in memory, so its only checkpoints are the ends of eras: one entry retires an era and
 * commits its checkpoint.
 */
final class EraReconciler {
  private static final Logger LOG = LoggerFactory.getLogger(EraReconciler.class);
  private static final long SHORT_REPLAY_LINKS_PER_NODE = 32_768;
  private static final long BALANCE_MAX_LAG_MILLIS = 10_000;

  /** A move replays at least what arrives while an era retires. */
  private static final long BALANCE_MAX_RETIRING_MILLIS = 2_500;

  private static final long LONG_WAIT_MILLIS = 500;

  private final NodeLiveness liveness;
  private final HeadReportTracker ringProgress;
  private final DirectoryReconciler directory;
  private final HomePlacer placer;
  private final LongSupplier clock;

  private final Map<Long, Long> awaitsFeedSinceMillis = new HashMap<>();

  /** When the serving generation last had no sealed era left to retire. */
  private long allRetiredMillis;

  EraReconciler(
      NodeLiveness liveness,
      HeadReportTracker ringProgress,
      DirectoryReconciler directory,
      LongSupplier clock) {
    this.liveness = liveness;
    this.clock = clock;
    this.allRetiredMillis = clock.getAsLong();
    this.ringProgress = ringProgress;
    this.directory = directory;
    this.placer = new HomePlacer(liveness, clock);
  }

  ForestGeneration withHomes(ClusterMetadata metadata, ForestGeneration generation) {
    return generation.with(generation.ring().with(placer.place(metadata, generation)));
  }

  /**
   * Seals the eras that have ended, retires those that are stored, and frees their stages. Returns
   * the generation as it is then.
   */
  ForestGeneration advance(NextControllerState pendingState, ForestGeneration generation) {
    ClusterMetadata metadata = pendingState.metadata();
    int stored = directory.storedStages(metadata, generation);
    int sealed = generation.directory().sealed();
    int retired = generation.directory().retired();
    ChangeFeed feed = pendingState.feeds().get(generation.forestId());
    boolean awaitsFeed = false;
    for (RingCheckpoint end : ringProgress.eras(generation).ends()) {
      sealed = Math.max(sealed, end.firstStage());
      if (end.firstStage() > retired && end.firstStage() <= stored) {
        awaitsFeed = feed != null && feed.lacks(generation, end.positions());
        if (!awaitsFeed) {
          retired = end.firstStage();
          pendingState.save(generation, end);
        }
      }
    }
    noteWaitForFeed(metadata, generation, awaitsFeed);
    ForestGeneration next =
        withReportedLineup(generation).with(generation.directory().withSealed(sealed));
    next = next.with(directory.reconcile(metadata, next, retired));
    RingAssignment ring = generation.ring();
    int first =
        Math.max(
            ring.firstStage(),
            ringProgress.progress(generation).map(RingCheckpoint::firstStage).orElse(0));
    List<Integer> avoided = placer.avoided(metadata);
    next =
        next.with(
            ring.only(first, ring.endStage()).with(placer.steer(metadata, next).avoiding(avoided)));
    if (!next.ring().equals(ring) || !next.directory().equals(generation.directory())) {
      pendingState.revise(metadata.with(next));
    }
    return next;
  }

  private void noteWaitForFeed(
      ClusterMetadata metadata, ForestGeneration generation, boolean awaitsFeed) {
    if (awaitsFeed) {
      awaitsFeedSinceMillis.keySet().removeIf(id -> metadata.forests().generation(id).isEmpty());
      awaitsFeedSinceMillis.putIfAbsent(generation.id(), clock.getAsLong());
      return;
    }
    Long sinceMillis = awaitsFeedSinceMillis.remove(generation.id());
    if (sinceMillis != null && clock.getAsLong() - sinceMillis >= LONG_WAIT_MILLIS) {
      LOG.info(
          "A stored era of generation {} waited {} ms for the feed of changes",
          generation.id(),
          clock.getAsLong() - sinceMillis);
    }
  }

  /** It must enter the metadata with the ends of eras, since it says who writes their runs. */
  private ForestGeneration withReportedLineup(ForestGeneration generation) {
    HomeAssignment homes = requireNonNull(generation.ring().homes());
    HomeLineup reported = ringProgress.eras(generation).lineup();
    if (reported == null || reported.version() <= homes.copies().version()) {
      return generation;
    }
    HomeAssignment next = homes.with(reported);
    if (!next.nodesByPartition().equals(homes.nodesByPartition())) {
      LOG.info(
          "The homes of generation {} are now on nodes {}",
          generation.id(),
          next.nodesByPartition());
    }
    return generation.with(generation.ring().with(next));
  }

  /**
   * Whether a new ring epoch would cost little now. It costs least when an era has just retired.
   */
  boolean isReplayShort(
      NextControllerState pendingState, ForestGeneration before, ForestGeneration advanced) {
    long replayLinks =
        ringProgress.progress(advanced).map(RingCheckpoint::fed).orElse(0L)
            - pendingState.checkpoint(advanced).fed();
    return advanced.directory().retired() > before.directory().retired()
        || replayLinks
            <= SHORT_REPLAY_LINKS_PER_NODE * pendingState.metadata().membership().workers().size();
  }

  /** The reason for a new ring epoch, if the generation needs one for its homes. */
  Optional<String> whyRestart(
      NextControllerState pendingState, ForestGeneration generation, boolean replayIsShort) {
    ClusterMetadata metadata = pendingState.metadata();
    int slowHome = ringProgress.eras(generation).slowHome();
    // A penalty would move the main forest's homes too, so a view's head cannot give one.
    if (slowHome != RpcException.NOBODY && !generation.isOfView()) {
      placer.heldUp(slowHome);
    }
    if (!mayBalance(pendingState, generation)) {
      placer.postponeBalancing(generation);
    }
    Optional<String> why =
        placer.whyMove(metadata, generation, replayIsShort || hasChokedHome(metadata, generation));
    if (why.isPresent()) {
      // The head and the stages then leave a silent node at the same time as the homes.
      metadata.membership().workers().stream().filter(placer::isSilent).forEach(liveness::suspect);
    }
    return why;
  }

  /** A move would discard a replay that questions or a job are waiting for, or be a long one. */
  private boolean mayBalance(NextControllerState pendingState, ForestGeneration generation) {
    if (generation.id() != pendingState.metadata().forests().serving().id()) {
      return false;
    }
    boolean retiresQuickly = clock.getAsLong() - allRetiredMillis <= BALANCE_MAX_RETIRING_MILLIS;
    if (generation.directory().retired() >= generation.directory().sealed()) {
      allRetiredMillis = clock.getAsLong();
    }
    return retiresQuickly
        && pendingState.metadata().forests().building() == null
        && ringProgress.lagsAtMost(
            generation, pendingState.ringWatermark(), BALANCE_MAX_LAG_MILLIS);
  }

  /** No era would end or retire through such a home, so there is no short replay to wait for. */
  private boolean hasChokedHome(ClusterMetadata metadata, ForestGeneration generation) {
    return metadata.membership().slow().stream()
        .map(SlowNode::node)
        .anyMatch(
            node -> SlowNodeDetector.isChoked(liveness, node) && generation.ring().runsOn(node));
  }
}
