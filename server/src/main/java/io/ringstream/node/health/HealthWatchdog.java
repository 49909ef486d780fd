package io.ringstream.node.health;

import com.google.common.collect.EvictingQueue;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.ReplicaPlacement;
import io.ringstream.platform.loop.EventLoop;
import io.ringstream.platform.rpc.Rpc;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has a node whose disk hangs, or fails its reads, <em>withdraw</em>: it stops talking to the
 * others, who then take over all its roles as from a node that is down. That needs no help from the
 * threads that are stuck, and is as safe as a network partition. The node comes back if its disk
 * does, and stops if that has not happened within a minute.
 *
 * <p>It withdraws only while the others can do without it, and while their disks are much quicker.
 * So a stall that all share changes nothing. Time is counted in ticks, so a pause counts as none.
 *
 * <p>One slow call may be a large one, or its thread may lack CPU, so it is overdue only after
 * {@link #OVERDUE_SECONDS}. If the probe's single byte is stuck too, the whole disk is at fault,
 * and {@link #STUCK_SECONDS} are enough. So is a disk on which every probe crawls: to hand over its
 * leaderships, or to be marked as slow, would take several syncs of that disk.
 */
public final class HealthWatchdog {
  static final int OVERDUE_SECONDS = 8;
  static final int STUCK_SECONDS = 3;

  /** A stall is remembered for this long, so that a disk that crawls does not come and go. */
  static final int MEMORY_SECONDS = 10;

  static final int STOP_AFTER_SECONDS = 60;

  private static final Logger LOG = LoggerFactory.getLogger(HealthWatchdog.class);
  private static final long TICK_MILLIS = 1_000;

  /** A probe ends every second. One that is this much later counts as a second of stall. */
  private static final long PROBE_SLACK_MILLIS = 800;

  /** Another node is well if this one's stall is so many times its own. */
  private static final int RATIO = 4;

  /** A disk crawls if even the probe's few bytes usually take this long. A busy one is quicker. */
  private static final int CRAWL_SECONDS = 2;

  /** What the watchdog sees of its node, and does to it. None of it may block. */
  public interface Host {
    /** Called once a second: for how many seconds the disk has kept a call waiting, or failed. */
    int diskStallSeconds();

    /** Called once a second: the same for the probe alone. */
    int probeStallSeconds();

    /** Since the last probe ended. Any thread may call. */
    long millisSinceProbe();

    /** How long even a sync of one byte has lately taken. */
    int probeSeconds();

    /** Called once a second: sentences for the status, about faults that stop no work. */
    List<String> warnings();

    /** Ends all calls between this node and the others, and allows only those of that kind. */
    void withdraw(Class<?> exceptRequests);

    void rejoin();

    /** Does nothing unless this node leads that group. */
    void handOver(int group, List<Integer> successors);

    void stop(String why);
  }

  private final Host host;
  private final EventLoop loop;
  private final int self;
  private final HealthExchange exchange;
  private final Queue<Integer> recentStalls = EvictingQueue.create(MEMORY_SECONDS);
  private int hopelessSeconds;
  private volatile Supplier<List<String>> moreWarnings = List::of;
  private volatile int longestStallSeconds;
  private volatile int overdueSeconds;
  private volatile boolean withdrawn;
  private volatile boolean isStallShared;
  private volatile boolean isWorseThanOthers;

  public HealthWatchdog(Host host, Rpc peers, EventLoop loop) {
    this.host = host;
    this.loop = loop;
    this.self = peers.self();
    this.exchange = new HealthExchange(peers, loop, this::stallForOthers);
  }

  public void start(Supplier<@Nullable ClusterMetadata> metadata) {
    loop.every(TICK_MILLIS, () -> tick(metadata.get()));
  }

  /**
   * Whether clients would be better off elsewhere. Any thread may call this, and the next three.
   */
  public boolean isWorseThanOthers() {
    return isWorseThanOthers;
  }

  /** Whether the disk may be why the main loop hangs, and this watchdog decides what follows. */
  public boolean isInCharge() {
    return withdrawn || isStallShared;
  }

  /** How long a call that is overdue has taken, or 0 if none is. */
  public int overdueMillis() {
    return Math.clamp(overdueSeconds * TICK_MILLIS, 0, Integer.MAX_VALUE);
  }

  /** Adds further warnings of this node to the cluster's status. */
  public void alsoReport(Supplier<List<String>> warnings) {
    moreWarnings = warnings;
  }

  /** What the nodes have lately reported about themselves. */
  public List<String> warnings() {
    return exchange.warnings();
  }

  /** An idle node's ticks are late to see a stall that all share, but its probe is missing. */
  private int stallForOthers() {
    return Math.max(
        longestStallSeconds, (int) ((host.millisSinceProbe() - PROBE_SLACK_MILLIS) / TICK_MILLIS));
  }

  private void tick(@Nullable ClusterMetadata metadata) {
    int stall = host.diskStallSeconds();
    recentStalls.add(stall);
    int longest = Collections.max(recentStalls);
    longestStallSeconds = longest;
    int probeStall = host.probeStallSeconds();
    overdueSeconds = isOverdue(stall, probeStall) ? stall : 0;
    var warnings = new ArrayList<>(host.warnings());
    warnings.addAll(moreWarnings.get());
    if (metadata == null) {
      return;
    }
    boolean crawls = Math.min(longest, host.probeSeconds()) >= CRAWL_SECONDS;
    judge(metadata, longest, crawls);
    if (withdrawn) {
      warnings.add(
          "Node %d has withdrawn from the cluster, because its disk hangs or fails its reads: check that disk. The node comes back by itself if the disk works again within a minute, and otherwise stops."
              .formatted(self));
    } else if (overdueSeconds > 0) {
      warnings.add(
          "The disk of node %d has hung or failed its reads for %d s: check that disk. The node stays in the cluster, because too few of the others are well."
              .formatted(self, stall));
    }
    // The replies are in by the time that the call is overdue.
    if (withdrawn || crawls || isOverdue(stall + 1, probeStall + 1)) {
      exchange.report(metadata.membership().memberIds(), warnings);
    } else if (!warnings.isEmpty()) {
      exchange.report(metadata.placements().control().holders(), warnings);
    }
  }

  /** A probe begins once a second, so it may have met the fault that much later. */
  private static boolean isOverdue(int stall, int probeStall) {
    return stall >= OVERDUE_SECONDS || (stall >= STUCK_SECONDS && probeStall >= STUCK_SECONDS - 1);
  }

  private void judge(ClusterMetadata metadata, int longestStall, boolean crawls) {
    Map<Integer, Integer> stalls = exchange.stallsOfOthers();
    List<Integer> well =
        stalls.entrySet().stream()
            .filter(its -> its.getValue() < OVERDUE_SECONDS)
            .filter(its -> RATIO * its.getValue() <= longestStall)
            .map(Map.Entry::getKey)
            .toList();
    boolean isOverdue = overdueSeconds > 0;
    boolean isSick = isOverdue || crawls || (withdrawn && longestStall >= CRAWL_SECONDS);
    isStallShared =
        isOverdue && (well.size() < stalls.size() || metadata.membership().members().size() == 1);
    isWorseThanOthers = isSick && !well.isEmpty();
    setWithdrawn(isSick && canRun(metadata, well), isSick, longestStall);
    if ((isOverdue || crawls) && !withdrawn) {
      for (int group : metadata.placements().groups()) {
        ReplicaPlacement placement = metadata.placements().placement(group);
        if (placement.holders().contains(self) && canRun(placement, well)) {
          host.handOver(group, placement.target().stream().filter(well::contains).toList());
        }
      }
    }
    hopelessSeconds = withdrawn && isOverdue ? hopelessSeconds + 1 : 0;
    if (hopelessSeconds > STOP_AFTER_SECONDS) {
      host.stop("its disk has hung or failed for over a minute, while those of the others work");
    }
  }

  private void setWithdrawn(boolean wanted, boolean isSick, int stallSeconds) {
    if (wanted && !withdrawn) {
      host.withdraw(HealthExchange.HealthReport.class);
      LOG.warn(
          "This node withdraws from the cluster, because its disk has hung or failed its reads for {} s",
          stallSeconds);
    } else if (!wanted && withdrawn) {
      host.rejoin();
      LOG.info(
          "This node rejoins the cluster, because {}",
          isSick ? "too few others are well" : "its disk works again");
    }
    withdrawn = wanted;
  }

  /**
   * Whether those nodes are most of those with replicas, and most of every group that this node is
   * in.
   */
  private boolean canRun(ClusterMetadata metadata, List<Integer> nodes) {
    List<ReplicaPlacement> groups =
        metadata.placements().groups().stream().map(metadata.placements()::placement).toList();
    return areMostOf(
            groups.stream().flatMap(group -> group.holders().stream()).distinct().toList(), nodes)
        && groups.stream()
            .filter(placement -> placement.holders().contains(self))
            .allMatch(placement -> canRun(placement, nodes));
  }

  private static boolean canRun(ReplicaPlacement placement, List<Integer> nodes) {
    return areMostOf(placement.members(), nodes) && areMostOf(placement.target(), nodes);
  }

  private static boolean areMostOf(List<Integer> members, List<Integer> nodes) {
    return 2 * members.stream().filter(nodes::contains).count() > members.size();
  }
}
