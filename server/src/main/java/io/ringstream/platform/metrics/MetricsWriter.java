package io.ringstream.platform.metrics;

import io.prometheus.metrics.instrumentation.jvm.JvmBufferPoolMetrics;
import io.prometheus.metrics.instrumentation.jvm.JvmGarbageCollectorMetrics;
import io.prometheus.metrics.instrumentation.jvm.JvmMemoryMetrics;
import io.prometheus.metrics.instrumentation.jvm.ProcessMetrics;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.ringstream.api.Job;
import io.ringstream.api.Status;
import io.ringstream.api.View;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/** Writes a node's metrics. Between scrapes it remembers only the disk's fill and the lag. */
public final class MetricsWriter {
  public static final String MEDIA_TYPE = "text/plain; version=0.0.4; charset=utf-8";

  private final Counters counters;
  private final TimeToFullEstimator disk = new TimeToFullEstimator();
  private final LagEstimator lag = new LagEstimator();

  /** The first scrape loads this class, so that the JVM's management beans do not slow a start. */
  private static final class JvmRegistry {
    static final PrometheusRegistry INSTANCE = new PrometheusRegistry();

    static {
      JvmMemoryMetrics.builder().register(INSTANCE);
      JvmBufferPoolMetrics.builder().register(INSTANCE);
      JvmGarbageCollectorMetrics.builder().register(INSTANCE);
      ProcessMetrics.builder().register(INSTANCE);
    }
  }

  public MetricsWriter(Counters counters) {
    this.counters = counters;
  }

  /** Without {@code cuts}, which only the controller knows, their metrics are left out. */
  public String of(Status status, Optional<List<Job>> cuts, double nowSeconds) {
    var page = new PrometheusText();
    page.putAll(counters.snapshots());
    page.putAll(JvmRegistry.INSTANCE.scrape());
    page.put(Metric.CONTROLLER_REACHABLE, status.controlLeader() != null);
    if (status.controlLeader() != null) {
      putOwn(page, status, (long) nowSeconds);
      putCluster(page, status);
      putRing(page, status, nowSeconds);
      putViews(page, status.views());
      cuts.ifPresent(all -> putCuts(page, all));
    }
    return page.text();
  }

  private void putOwn(PrometheusText page, Status status, long nowSeconds) {
    for (Status.Node node : status.nodes()) {
      if (node.id() == status.node()) {
        page.putReal(Metric.DISK_FILL_RATIO, node.diskFill());
        page.putReal(
            Metric.DISK_UNTIL_FULL_SECONDS, disk.secondsUntilFull(nowSeconds, node.diskFill()));
        putProbe(page, node, "cpu", node.delays().cpuMs());
        putProbe(page, node, "disk", node.delays().diskMs());
        putProbe(page, node, "network", node.delays().networkMs());
      }
    }
  }

  private static void putProbe(PrometheusText page, Status.Node node, String resource, int millis) {
    page.putReal(Metric.PROBE_DELAY_SECONDS, millis / 1e3, resource);
    page.put(Metric.SLOW, resource.equals(node.slowCause()), node.id(), resource);
  }

  private static void putCluster(PrometheusText page, Status status) {
    long up = status.nodes().stream().filter(Status.Node::up).count();
    page.put(Metric.CLUSTER_HEALTHY, status.whole());
    page.put(Metric.CLUSTER_NODES, up, "up");
    page.put(Metric.CLUSTER_NODES, status.nodes().size() - up, "down");
    page.put(Metric.CLUSTER_WATERMARK, status.watermark());
    page.putTotal(Metric.CLUSTER_LINKS_SAVED_TOTAL, status.linksSaved());
    page.put(Metric.CLUSTER_THROTTLED, status.throttled());
    page.put(Metric.POLICIES_WAITING, status.waitingPolicies().size());
    page.put(
        Metric.CLUSTER_REPLICAS_MISSING,
        status.shards().stream().mapToLong(shard -> shard.members().size() - shard.copies()).sum());
    page.put(
        Metric.CLUSTER_SHARDS_LEADERLESS,
        status.shards().stream().filter(shard -> shard.leader() == null).count());
  }

  private void putRing(PrometheusText page, Status status, double nowSeconds) {
    Status.Generation ring =
        status.generations().stream().filter(Status.Generation::serving).findFirst().orElseThrow();
    for (Status.RingState state : Status.RingState.values()) {
      page.put(Metric.RING_STATE, ring.state() == state, state);
    }
    page.put(Metric.RING_LAG_LINKS, status.lagLinks());
    page.putReal(
        Metric.RING_LAG_SECONDS, lag.seconds(nowSeconds, status.linksSaved(), status.lagLinks()));
    page.put(Metric.RING_STAGES, ring.stages().size());
    Status.Directory directory = ring.directory();
    page.put(Metric.FOREST_RETIRED_STAGES, directory.retiredStages());
    page.put(Metric.FOREST_ENTITIES, directory.entitiesInMemory(), "memory");
    page.put(Metric.FOREST_ENTITIES, directory.entitiesOnDisk(), "disk");
    page.put(Metric.FOREST_DISK_BYTES, directory.bytes());
    page.put(Metric.FOREST_REPLICAS_MISSING, directory.replicasMissing());
  }

  private static void putViews(PrometheusText page, List<Status.ViewHealth> views) {
    for (View.State state : View.State.values()) {
      page.put(Metric.VIEWS, views.stream().filter(view -> view.state() == state).count(), state);
    }
    for (Status.ViewHealth view : views) {
      page.put(Metric.VIEW_LAG_LINKS, view.lagLinks(), view.id());
      page.put(Metric.VIEW_ENTITIES, view.entities(), view.id());
      page.put(Metric.VIEW_DISK_BYTES, view.diskBytes(), view.id());
    }
  }

  private static void putCuts(PrometheusText page, List<Job> cuts) {
    for (Job.State state : Job.State.values()) {
      page.put(Metric.CUTS, cuts.stream().filter(cut -> cut.state() == state).count(), state);
    }
    page.put(
        Metric.CUTS_UNPURGED,
        cuts.stream().filter(cut -> cut.state() == Job.State.DONE && !cut.purged()).count());
    page.putReal(
        Metric.CUT_PROGRESS_RATIO,
        cuts.stream().map(Job::progress).filter(Objects::nonNull).findFirst().orElse(0.0));
    page.put(
        Metric.CUT_REMAINING_SECONDS,
        cuts.stream().map(Job::secondsLeft).filter(Objects::nonNull).findFirst().orElse(0L));
  }
}
