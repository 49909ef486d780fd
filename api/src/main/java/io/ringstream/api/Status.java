package io.ringstream.api;

import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The cluster as one node sees it.
 *
 * @param whole the node has caught up, every member is up, and everything has all its replicas
 * @param spread the nodes have zones, and everything would outlast the loss of one
 * @param node the node that answered
 * @param controlLeader {@code null} if this node cannot reach the controller
 * @param linksSaved all links ever saved, dropped ones too; its growth is the ingest rate
 * @param lagLinks links saved that the ring has yet to take in
 * @param warnings what needs doing, in plain sentences
 * @param waitingPolicies the ids of the policies that delete nothing until an admin acts
 */
public record Status(
    boolean whole,
    boolean spread,
    int node,
    @Nullable Integer controlLeader,
    long watermark,
    long linksSaved,
    long lagLinks,
    boolean throttled,
    List<String> warnings,
    List<Node> nodes,
    List<Shard> shards,
    List<Generation> generations,
    List<String> waitingPolicies,
    List<ViewHealth> views) {
  public Status {
    waitingPolicies = Objects.requireNonNullElse(waitingPolicies, List.of());
    views = Objects.requireNonNullElse(views, List.of());
  }

  public Status withViews(List<ViewHealth> all) {
    return with(warnings, waitingPolicies, all);
  }

  public Status withMoreWaitingPolicies(List<String> more) {
    return with(
        warnings,
        Stream.concat(waitingPolicies.stream(), more.stream()).distinct().toList(),
        views);
  }

  public Status withMoreWarnings(List<String> more) {
    return with(Stream.concat(warnings.stream(), more.stream()).toList(), waitingPolicies, views);
  }

  private Status with(
      List<String> allWarnings, List<String> allWaiting, List<ViewHealth> allViews) {
    return new Status(
        whole,
        spread,
        node,
        controlLeader,
        watermark,
        linksSaved,
        lagLinks,
        throttled,
        allWarnings,
        nodes,
        shards,
        generations,
        allWaiting,
        allViews);
  }

  /** A node sets this header on every reply while it is {@linkplain Node#slow slow}. */
  public static final String SLOW_HEADER = "Ringstream-Slow";

  /** Names what a client has seen of the cluster's history. It sends back the greatest it got. */
  public static final String SEEN_HEADER = "Ringstream-Seen";

  /**
   * A member.
   *
   * @param zone {@code null} if its settings name none
   * @param caughtUp all its replicas are complete and may vote
   * @param slow the cluster keeps work away from it, because it lags behind the others or is
   *     stopping
   * @param slowCause "cpu", "disk", "network" or "stopping" if it is slow, and otherwise {@code
   *     null}
   */
  public record Node(
      int id,
      String url,
      @Nullable String zone,
      boolean up,
      boolean caughtUp,
      boolean control,
      double diskFill,
      boolean slow,
      @Nullable String slowCause,
      Delays delays) {
    public static final String STOPPING = "stopping";
  }

  /**
   * What a node's probes have measured lately.
   *
   * @param cpuMs for how long in each second its machine kept it from running
   * @param diskMs how long a small write and its sync took
   * @param networkMs how long a round trip to another node took
   */
  public record Delays(int cpuMs, int diskMs, int networkMs) {
    public static final Delays NONE = new Delays(0, 0, 0);
  }

  /** {@code copies} counts the members that are up and complete. */
  public record Shard(int id, List<Integer> members, @Nullable Integer leader, int copies) {}

  /**
   * One forest: the one that answers, or the next one, which a job is building.
   *
   * @param layout grows each time the ring is repaired
   * @param watermark the last that has been all the way round
   * @param head the node that feeds the ring; {@code null} until the generation is laid out
   * @param stages those that are in memory
   * @param homes for each partition, the node that records its new names; empty without a ring
   */
  public record Generation(
      long id,
      boolean serving,
      long layout,
      RingState state,
      long watermark,
      @Nullable Integer head,
      List<Stage> stages,
      List<Integer> homes,
      Directory directory) {
    public Generation {
      homes = Objects.requireNonNullElse(homes, List.of());
    }
  }

  /**
   * The part of a forest that is on disk.
   *
   * @param entitiesOnDisk those that the retired stages introduced
   * @param entitiesInMemory all others
   * @param bytes of all replicas together
   * @param replicasMissing replicas of partitions that are down, or lack a retired stage
   */
  public record Directory(
      int retiredStages,
      long entitiesOnDisk,
      long entitiesInMemory,
      long bytes,
      int partitions,
      int replicasMissing) {}

  /** The figures of a {@link View} that operators watch. */
  public record ViewHealth(
      String id, View.State state, long lagLinks, long entities, long diskBytes) {}

  public enum RingState {
    RUNNING,
    RECOVERING
  }

  /** The stage that is not sealed is the builder. Retired stages count in {@code index}. */
  public record Stage(
      int index, int host, List<Integer> keepers, boolean sealed, long blocks, long capacity) {}
}
