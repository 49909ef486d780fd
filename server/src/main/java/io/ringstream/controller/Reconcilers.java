package io.ringstream.controller;

import io.ringstream.controller.build.BackgroundFolds;
import io.ringstream.controller.build.BuildReconciler;
import io.ringstream.controller.build.ExportReconciler;
import io.ringstream.controller.build.FoldPlanner;
import io.ringstream.controller.job.JobScheduler;
import io.ringstream.controller.reconcile.BusyNodeDetector;
import io.ringstream.controller.reconcile.DirectoryReconciler;
import io.ringstream.controller.reconcile.ForestRebuilder;
import io.ringstream.controller.reconcile.GapAcceptance;
import io.ringstream.controller.reconcile.ReplicaReconciler;
import io.ringstream.controller.reconcile.RingReconciler;
import io.ringstream.controller.reconcile.RoutingReconciler;
import io.ringstream.controller.reconcile.ShardQuorumRecovery;
import io.ringstream.controller.reconcile.SlowNodeDetector;
import io.ringstream.controller.state.HeadReportTracker;
import io.ringstream.controller.state.NextControllerState;
import io.ringstream.controller.state.NodeLiveness;
import io.ringstream.controller.view.ViewReconciler;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.platform.config.NodeConfig;
import io.ringstream.platform.loop.EventLoop;
import io.ringstream.platform.loop.LoopRpc;

/** The parts of the active controller that move the metadata towards what the cluster needs. */
final class Reconcilers {
  final RingReconciler ring;
  final ForestRebuilder rebuilder;
  final BuildReconciler builds;
  final JobScheduler jobs;
  final ArchiveRetention retention;
  private final NodeLiveness liveness;
  private final Heartbeats heartbeats;
  private final EventLoop loop;
  private final ViewReconciler views;
  private final SlowNodeDetector slowNodes;
  private final BusyNodeDetector busyNodes;
  private final ReplicaReconciler replicas;
  private final ShardQuorumRecovery recovery;
  private final RoutingReconciler routing;
  private final BackgroundFolds folds;

  Reconcilers(
      LoopRpc endpoint,
      NodeConfig config,
      NodeLiveness liveness,
      HeadReportTracker ringProgress,
      Heartbeats heartbeats) {
    this.liveness = liveness;
    this.heartbeats = heartbeats;
    this.loop = endpoint.loop();
    var directory = new DirectoryReconciler(liveness, config.replaceAfter());
    this.ring = new RingReconciler(liveness, ringProgress, directory, loop::nowMillis);
    this.rebuilder =
        new ForestRebuilder(
            liveness, ringProgress, directory, loop::nowMillis, config.replaceAfter());
    this.replicas = new ReplicaReconciler(liveness, config.replaceAfter());
    this.routing = new RoutingReconciler(liveness, loop::nowMillis);
    var planner = new FoldPlanner(config.foldEvery(), ringProgress);
    this.builds = new BuildReconciler(endpoint, liveness, planner);
    this.folds =
        new BackgroundFolds(planner, liveness, ringProgress, rebuilder::isLost, loop::nowMillis);
    this.views =
        new ViewReconciler(
            liveness,
            ringProgress,
            builds,
            rebuilder::isLost,
            loop::nowMillis,
            config.budget().filterCacheBytes());
    this.jobs = new JobScheduler(liveness, ringProgress, builds, loop::nowMillis);
    this.retention = new ArchiveRetention(liveness::isUp);
    this.slowNodes = new SlowNodeDetector(liveness, loop::nowMillis);
    this.busyNodes = new BusyNodeDetector(liveness, loop::nowMillis);
    this.recovery = new ShardQuorumRecovery(liveness);
  }

  /**
   * Each step sees what the earlier ones have decided in this round. So the generations that are
   * wanted, and the nodes that are slow, are settled before anything is placed on nodes.
   */
  void reconcile(
      NextControllerState pendingState, ClusterMetadata committed, WatchSwitchGuard guard) {
    advanceJobs(pendingState, guard);
    heartbeats.recordStatements(pendingState);
    new BackupLineageKeeper(liveness).reconcile(pendingState);
    SignOnUpdater.endUnconfirmed(pendingState);
    slowNodes.reconcile(pendingState);
    busyNodes.reconcile(pendingState);
    retention.reconcile(pendingState, jobs.purgedEverywhere());
    new AlertRetention(liveness.archives(), liveness::isUp).reconcile(pendingState);
    if (!GapAcceptance.isAnyOpen(pendingState)) {
      chooseGenerations(pendingState, guard);
      runGenerations(pendingState, committed);
    }
    placeReplicas(pendingState);
    liveness.stalls().observe(pendingState.metadata(), liveness, loop.nowMillis());
    heartbeats.reconcile(pendingState.metadata());
  }

  /** The guard first ends a freeze that is over, so that a job can begin the next. */
  private void advanceJobs(NextControllerState pendingState, WatchSwitchGuard guard) {
    guard.reconcile(pendingState);
    if (!GapAcceptance.isAnyOpen(pendingState)) {
      jobs.reconcile(pendingState, guard);
    }
  }

  private void chooseGenerations(NextControllerState pendingState, WatchSwitchGuard guard) {

    rebuilder.reconcile(pendingState);
    folds.reconcile(pendingState);
    views.reconcile(pendingState, building -> guard.prepareRefresh(pendingState, building));
  }

  /** A ring starts above a base, so builds come first. Only committed builds are given tasks. */
  private void runGenerations(NextControllerState pendingState, ClusterMetadata committed) {
    builds.reconcile(pendingState);
    new ExportReconciler(builds).reconcile(pendingState);
    builds.drive(committed);
    ring.reconcile(pendingState);
  }

  private void placeReplicas(NextControllerState pendingState) {
    replicas.reconcile(pendingState);
    recovery.reconcile(pendingState);
    routing.reconcile(pendingState);
  }
}
