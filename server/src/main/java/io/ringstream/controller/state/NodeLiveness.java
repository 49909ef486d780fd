package io.ringstream.controller.state;

import io.ringstream.controller.protocol.NodeReport;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.DirectoryAssignment;
import io.ringstream.metadata.ForestGeneration;
import io.ringstream.platform.config.NodeAddress;
import io.ringstream.platform.rpc.RpcException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Tracks which nodes are up, and their latest heartbeats, on the active controller. This state is
 * not replicated: a new leader starts with none.
 */
public final class NodeLiveness {
  public static final long SILENCE_MILLIS = 2_000;

  /** Nothing waits for a node that has been silent for this long, though it is not yet down. */
  public static final long QUIET_MILLIS = 1_200;

  /** A process that answers probes but sends no heartbeat for this long counts as down too. */
  public static final long BUSY_MILLIS = 10_000;

  /** After a power cut, the other nodes may take this much longer to start than this one. */
  public static final long START_UP_MILLIS = 8_000;

  /**
   * Any longer time between two ticks is this leader's own stall, in which it could hear nothing.
   */
  private static final long MAX_TICK_MILLIS = 300;

  private static final long SUSPICION_MILLIS = 5_000;
  private static final long SLOW_LINK_MILLIS = 30 * 60_000;
  private static final long LOST_AFTER_MILLIS = 4_000;
  private static final long SHORT_FOR_MILLIS = 12_000;
  private static final int MAX_ANNOUNCEMENTS = 4096;

  private final LongSupplier clock;
  private final long sinceMillis;
  private final long startUpEndsMillis;
  private final Map<Integer, Long> answeredAt = new HashMap<>();
  private final Set<Integer> gone = new HashSet<>();
  private final Map<Integer, Heard> heard = new HashMap<>();
  private final Map<Integer, Long> suspectedAt = new HashMap<>();
  private final Map<Integer, SlowLinks> slowLinks = new HashMap<>();

  private final Map<Integer, Announcement> announcements = new TreeMap<>();

  private final Map<Integer, ShortReports> shortReports = new TreeMap<>();

  private final Map<Integer, NodeReport.ShardSize> shardSizes = new HashMap<>();
  private final StallTracker stalls = new StallTracker();
  private final ArchiveCopies archives = new ArchiveCopies();
  private final LargeBatches largeBatches;
  private final TokenShares tokenShares;
  private final LaggingReplicas lagging;

  /** When a shard's leader first and last reported less than was acknowledged. */
  private record ShortReports(long firstMillis, long lastMillis) {}

  private int predecessor = RpcException.NOBODY;
  private long predecessorSilentMillis;
  private long lastTickMillis = Long.MAX_VALUE;
  private long stalledMillis;

  /** The first metadata that this leader has seen with the present placements. */
  private @Nullable ClusterMetadata placedBy;

  /**
   * @param purgedThrough the most that this run of the node has claimed
   * @param steadyAtMillis when its host last took little of its time
   */
  private record Heard(
      NodeReport nodeReport, int purgedThrough, long atMillis, long steadyAtMillis) {}

  private record SlowLinks(int count, long lastMillis) {}

  private record Announcement(NodeAddress node, long atMillis) {}

  public NodeLiveness(LongSupplier clock) {
    this(clock, clock.getAsLong() - START_UP_MILLIS);
  }

  /** {@code startedMillis} is when this node's process started. */
  public NodeLiveness(LongSupplier clock, long startedMillis) {
    this.clock = clock;
    this.largeBatches = new LargeBatches(clock);
    this.tokenShares = new TokenShares(clock);
    this.lagging = new LaggingReplicas(this::listeningMillis);
    this.startUpEndsMillis = startedMillis + START_UP_MILLIS;
    this.sinceMillis = clock.getAsLong();
  }

  /** Takes over what this node found as a follower: the last leader has been silent for so long. */
  public void inherit(int lastLeader, long silentMillis) {
    predecessor = lastLeader;
    predecessorSilentMillis = silentMillis;
  }

  public void heard(int node, NodeReport nodeReport) {
    // A node claims no purge while it adopts a new metadata version, but only a restart changes its
    // disk.
    Heard last = heard.get(node);
    int purgedThrough =
        last != null && last.nodeReport().incarnation() == nodeReport.incarnation()
            ? Math.max(last.purgedThrough(), nodeReport.purgedThrough())
            : nodeReport.purgedThrough();
    if (last != null && last.nodeReport().incarnation() != nodeReport.incarnation()) {
      archives.forget(node);
    }
    long now = listeningMillis();
    long steadyAt =
        last != null && CoreLoads.isStolenFrom(nodeReport) ? last.steadyAtMillis() : now;
    heard.put(node, new Heard(nodeReport, purgedThrough, now, steadyAt));
    gone.remove(node);
  }

  /** For how long the host of that virtual machine has been taking much of its time. */
  long stolenFromForMillis(int node) {
    Heard last = heard.get(node);
    return last == null ? 0 : last.atMillis() - last.steadyAtMillis();
  }

  /**
   * Advances the clock of the failure timeouts. From the first call on, it must be called
   * regularly.
   */
  public void tick() {
    stalledMillis = clock.getAsLong() - listeningMillis();
    lastTickMillis = clock.getAsLong();
  }

  /**
   * Records that the node answered a probe. If its incarnation is new, its last heartbeat no longer
   * holds.
   */
  public void answered(int node, long incarnation) {
    if (lastNodeReport(node)
        .filter(nodeReport -> nodeReport.incarnation() != incarnation)
        .isPresent()) {
      gone.add(node);
    } else {
      answeredAt.put(node, listeningMillis());
    }
  }

  /** Records that a connection to the node's address was refused. */
  public void refused(int node) {
    if (!mayBeStarting(node)) {
      gone.add(node);
    }
  }

  /** Records a node's address, whether or not it is a member. */
  public void announce(NodeAddress node) {
    if (announcements.size() >= MAX_ANNOUNCEMENTS) {
      announcements.clear();
    }
    announcements.put(node.id(), new Announcement(node, clock.getAsLong()));
  }

  /** The nodes that are running, as their own settings describe them. */
  public List<NodeAddress> announced() {
    return announcements.keySet().stream().flatMap(node -> announced(node).stream()).toList();
  }

  public Optional<NodeAddress> announced(int node) {
    return announcedAfter(node, clock.getAsLong() - SILENCE_MILLIS);
  }

  public Optional<NodeAddress> announcedAfter(int node, long millis) {
    return Optional.ofNullable(announcements.get(node))
        .filter(last -> last.atMillis() > millis)
        .map(Announcement::node);
  }

  /** Notes whether a shard has less than was acknowledged, which only lost disks explain. */
  public void noteShort(int shard, boolean isShort) {
    if (isShort) {
      long now = clock.getAsLong();
      forgetOldShortReports();
      shortReports.merge(
          shard, new ShortReports(now, now), (old, _) -> new ShortReports(old.firstMillis(), now));
    } else {
      shortReports.remove(shard);
    }
  }

  /** Notes a shard's size as its leader reports it, which is newer than any heartbeat. */
  public void noteSize(NodeReport.ShardSize size) {
    shardSizes.put(size.shard(), size);
  }

  NodeReport.ShardSize shardSize(int shard) {
    return shardSizes.getOrDefault(shard, NodeReport.ShardSize.empty(shard));
  }

  public StallTracker stalls() {
    return stalls;
  }

  public ArchiveCopies archives() {
    return archives;
  }

  /** The free space that a majority of those nodes have. One that has not reported has any. */
  public long unusedBytesOfMost(List<Integer> nodes) {
    return nodes.stream()
        .mapToLong(
            node -> nodeReport(node).map(it -> it.disk().unusedBytes()).orElse(Long.MAX_VALUE))
        .sorted()
        .skip((nodes.size() - 1) / 2)
        .findFirst()
        .orElseThrow();
  }

  public TokenShares tokenShares() {
    return tokenShares;
  }

  public LargeBatches largeBatches() {
    return largeBatches;
  }

  public LaggingReplicas lagging() {
    return lagging;
  }

  public boolean hasShortShard() {
    forgetOldShortReports();
    return !shortReports.isEmpty();
  }

  /**
   * A deposed leader may report too few links once; a shard that has really lost links keeps
   * reporting it.
   */
  public IntStream shardsThatLostLinks() {
    forgetOldShortReports();
    return shortReports.entrySet().stream()
        .filter(
            shard ->
                shard.getValue().lastMillis() - shard.getValue().firstMillis() >= LOST_AFTER_MILLIS)
        .mapToInt(Map.Entry::getKey);
  }

  private void forgetOldShortReports() {
    shortReports
        .values()
        .removeIf(reports -> clock.getAsLong() - reports.lastMillis() > SHORT_FOR_MILLIS);
  }

  /** Records that another node cannot reach this one, although the controller may. */
  public void suspect(int node) {
    suspectedAt.put(node, clock.getAsLong());
  }

  /** Records that a ring message between those nodes was too slow. Either may lack bandwidth. */
  public void suspectSlowLink(int sender, int receiver) {
    for (int node : List.of(sender, receiver)) {
      suspect(node);
      slowLinks.put(node, new SlowLinks(recentSlowLinks(node) + 1, clock.getAsLong()));
    }
  }

  /** The node at fault is at one end of every such message, so it soon has the most. */
  public int recentSlowLinks(int node) {
    SlowLinks known = slowLinks.get(node);
    return known != null && clock.getAsLong() - known.lastMillis() < SLOW_LINK_MILLIS
        ? known.count()
        : 0;
  }

  public boolean isSuspect(int node) {
    Long at = suspectedAt.get(node);
    return at != null && clock.getAsLong() - at < SUSPICION_MILLIS;
  }

  public long silentMillis(int node) {
    Heard last = heard.get(node);
    return listeningMillis() - (last == null ? watchedSinceMillis(node) : last.atMillis());
  }

  /** Whether the node is down, and has been silent for that long. */
  public boolean isAwayFor(int node, long millis) {
    return isDown(node) && silentMillis(node) >= millis;
  }

  /** Whether the node has neither sent a heartbeat nor answered a probe for that long. */
  public boolean isSilentFor(int node, long millis) {
    return silentMillis(node) >= millis
        && !mayBeStarting(node)
        && listeningMillis() - answeredAt.getOrDefault(node, watchedSinceMillis(node)) >= millis;
  }

  private long watchedSinceMillis(int node) {
    return node == predecessor ? sinceMillis - predecessorSilentMillis : sinceMillis;
  }

  public boolean isLate(int node, long millis) {
    return !heard.containsKey(node) || silentMillis(node) >= millis;
  }

  /** Neither this nor {@link #isUp} holds for a node that a new leader has yet to hear from. */
  public boolean isDown(int node) {
    long silentMillis = silentMillis(node);
    if (silentMillis < SILENCE_MILLIS || mayBeStarting(node)) {
      return gone.contains(node);
    }
    Long answered = answeredAt.get(node);
    return gone.contains(node)
        || answered == null
        || listeningMillis() - answered >= SILENCE_MILLIS
        || silentMillis >= BUSY_MILLIS;
  }

  public boolean isUp(int node) {
    return nodeReport(node).isPresent();
  }

  /**
   * Whether the node is up, or has answered a new leader's probe and not yet sent it a heartbeat.
   */
  public boolean isRunning(int node) {
    return isUp(node) || (answeredAt.containsKey(node) && !isDown(node));
  }

  /** Returns the node's latest report, or nothing unless the node is up. */
  public Optional<NodeReport> nodeReport(int node) {
    return isDown(node) ? Optional.empty() : lastNodeReport(node);
  }

  public Optional<NodeReport> lastNodeReport(int node) {
    return Optional.ofNullable(heard.get(node)).map(Heard::nodeReport);
  }

  public Optional<NodeReport.ReplicaStatus> replica(int node, int group) {
    return nodeReport(node).flatMap(nodeReport -> nodeReport.replica(group));
  }

  public boolean hasCompleteReplica(int node, int group) {
    return replica(node, group).filter(NodeReport.ReplicaStatus::complete).isPresent();
  }

  /**
   * Whether that replica has all of the shard's links, by its own word and by its leader's. A new
   * controller may have the leader's heartbeat before it has a report.
   */
  public boolean isFullCopy(ClusterMetadata metadata, int shard, int node) {
    return hasCompleteReplica(node, shard)
        && !lagging.lacksLinks(shard, node)
        && metadata.placements().placement(shard).holders().stream()
            .flatMap(holder -> replica(holder, shard).stream())
            .noneMatch(leader -> leader.uncounted().contains(node));
  }

  public Optional<Integer> leaderOf(ClusterMetadata metadata, int group) {
    return metadata.placements().placement(group).holders().stream()
        .filter(node -> replica(node, group).filter(NodeReport.ReplicaStatus::leads).isPresent())
        .findFirst();
  }

  /** Whether the node is up, and every replica that it has opened is complete. */
  public boolean isReady(int node) {
    return nodeReport(node)
        .filter(
            nodeReport ->
                nodeReport.metadataVersion() > 0
                    && nodeReport.copies().stream().allMatch(NodeReport.ReplicaStatus::complete))
        .isPresent();
  }

  /** Whether the node has purged from its disk what the first {@code jobs} jobs dropped. */
  public boolean hasPurged(int node, int jobs) {
    Heard last = heard.get(node);
    return last != null && last.purgedThrough() >= jobs;
  }

  /**
   * Returns the node's report on a partition. It is empty unless the node is up and has opened that
   * replica.
   */
  public Optional<NodeReport.Partition> partition(int node, long generation, int partition) {
    // Every reconciliation calls this several times for each replica of each view.
    for (NodeReport.Partition replica :
        nodeReport(node).map(NodeReport::partitions).orElse(List.of())) {
      if (replica.generation() == generation && replica.partition() == partition) {
        return Optional.of(replica);
      }
    }
    return Optional.empty();
  }

  /** The size of the generation's directory, over all replicas that are up. */
  public long bytesOf(ForestGeneration generation) {
    long bytes = 0;
    for (int partition = 0; partition < generation.directory().partitions().size(); partition++) {
      for (int node : generation.directory().target(partition)) {
        bytes +=
            partition(node, generation.id(), partition).map(NodeReport.Partition::bytes).orElse(0L);
      }
    }
    return bytes;
  }

  /** Whether the node is up and has all retired stages of that partition. */
  public boolean isCurrent(int node, ForestGeneration generation, int partition) {
    int retired = generation.directory().retired();
    return retired == 0
        ? isUp(node)
        : partition(node, generation.id(), partition)
            .filter(replica -> replica.stagesOf(generation) >= retired)
            .isPresent();
  }

  /** Whether no partition is moving, and all replicas of all are current. */
  public boolean hasAllReplicas(ForestGeneration generation) {
    DirectoryAssignment directory = generation.directory();
    return IntStream.range(0, directory.partitions().size())
        .allMatch(
            partition ->
                directory.replicas(partition).size() <= ClusterMetadata.REPLICAS
                    && directory.replicas(partition).stream()
                        .allMatch(node -> isCurrent(node, generation, partition)));
  }

  /** Notes each committed version of the metadata. */
  public void committed(ClusterMetadata metadata) {
    if (placedBy == null || !hasSamePlacements(metadata, placedBy)) {
      placedBy = metadata;
    }
  }

  /**
   * Whether a report was made under the metadata's placements. The metadata itself changes whenever
   * a stage opens or retires, which during a scan is too often for all nodes to be seen on one
   * version.
   */
  public boolean knowsPlacements(NodeReport nodeReport, ClusterMetadata metadata) {
    ClusterMetadata first =
        placedBy != null && hasSamePlacements(metadata, placedBy) ? placedBy : metadata;
    return nodeReport.metadataVersion() >= first.version();
  }

  private static boolean hasSamePlacements(ClusterMetadata one, ClusterMetadata other) {
    return one.placements().control().equals(other.placements().control())
        && one.placements().shards().equals(other.placements().shards());
  }

  public boolean hasHeardFromAll(ClusterMetadata metadata) {
    return metadata.membership().workers().stream().allMatch(node -> isUp(node) || isDown(node));
  }

  private boolean mayBeStarting(int node) {
    return !heard.containsKey(node) && clock.getAsLong() < startUpEndsMillis;
  }

  /** A clock that does not advance while this leader is stalled. */
  public long listeningMillis() {
    long now = clock.getAsLong();
    return (now <= lastTickMillis ? now : Math.min(now, lastTickMillis + MAX_TICK_MILLIS))
        - stalledMillis;
  }
}
