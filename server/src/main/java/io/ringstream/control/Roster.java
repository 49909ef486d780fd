package io.ringstream.control;

import io.ringstream.config.Member;
import io.ringstream.forest.Extent;
import io.ringstream.plan.DirectoryLayout;
import io.ringstream.plan.Generation;
import io.ringstream.plan.LayoutId;
import io.ringstream.plan.Plan;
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

/** What control's leader has heard from the nodes. A new leader starts again from nothing. */
final class Roster {
  static final long SILENCE_MILLIS = 2_000;

  /** A process that answers but sends no heartbeat for so long is of no use either. */
  static final long BUSY_MILLIS = 10_000;

  /** After a power cut, the other nodes may take so much longer to start than this one. */
  static final long START_UP_MILLIS = 8_000;

  /**
   * Any longer time between two ticks is this leader's own stall, in which it could hear nothing.
   */
  private static final long MAX_TICK_MILLIS = 300;

  private static final long SUSPICION_MILLIS = 5_000;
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

  private final Map<Integer, Announcement> announcements = new TreeMap<>();

  private final Map<Integer, ShortReports> shortReports = new TreeMap<>();

  /** When a shard's leader first and last reported less than was acknowledged. */
  private record ShortReports(long firstMillis, long lastMillis) {}

  private long lastTickMillis = Long.MAX_VALUE;
  private long stalledMillis;

  /** The first plan that this leader has seen with the present placements. */
  private @Nullable Plan placedBy;

  /** {@code purgedThrough} is the most that this run of the node has claimed. */
  private record Heard(Vitals vitals, int purgedThrough, long atMillis) {}

  private record Announcement(Member node, long atMillis) {}

  Roster(LongSupplier clock) {
    this(clock, clock.getAsLong() - START_UP_MILLIS);
  }

  /** {@code startedMillis} is when this node's process started. */
  Roster(LongSupplier clock, long startedMillis) {
    this.clock = clock;
    this.startUpEndsMillis = startedMillis + START_UP_MILLIS;
    this.sinceMillis = clock.getAsLong();
  }

  void heard(int node, Vitals vitals) {
    // A node claims no purge while it takes up a new plan, but only a restart changes its disk.
    Heard last = heard.get(node);
    int purgedThrough =
        last != null && last.vitals().incarnation() == vitals.incarnation()
            ? Math.max(last.purgedThrough(), vitals.purgedThrough())
            : vitals.purgedThrough();
    heard.put(node, new Heard(vitals, purgedThrough, listeningMillis()));
    gone.remove(node);
  }

  /** From the first call on, it must be called regularly. */
  void tick() {
    stalledMillis = clock.getAsLong() - listeningMillis();
    lastTickMillis = clock.getAsLong();
  }

  /** Its process has answered. If that is a new one, the last heartbeat no longer holds. */
  void answered(int node, long incarnation) {
    if (lastVitals(node).filter(vitals -> vitals.incarnation() != incarnation).isPresent()) {
      gone.add(node);
    } else {
      answeredAt.put(node, listeningMillis());
    }
  }

  /** No process took a connection at its address. */
  void refused(int node) {
    if (!mayBeStarting(node)) {
      gone.add(node);
    }
  }

  /** Any node may say where it listens, member or not. */
  void announce(Member node) {
    if (announcements.size() >= MAX_ANNOUNCEMENTS) {
      announcements.clear();
    }
    announcements.put(node.id(), new Announcement(node, clock.getAsLong()));
  }

  /** The nodes that are running, as their own settings describe them. */
  List<Member> announced() {
    return announcements.keySet().stream().flatMap(node -> announced(node).stream()).toList();
  }

  Optional<Member> announced(int node) {
    return Optional.ofNullable(announcements.get(node))
        .filter(last -> clock.getAsLong() - last.atMillis() < SILENCE_MILLIS)
        .map(Announcement::node);
  }

  /**
   * Notes whether a shard's leader has less than was acknowledged, which only lost disks explain.
   */
  void noteShort(int shard, boolean isShort) {
    if (isShort) {
      long now = clock.getAsLong();
      forgetOldShortReports();
      shortReports.merge(
          shard, new ShortReports(now, now), (old, _) -> new ShortReports(old.firstMillis(), now));
    } else {
      shortReports.remove(shard);
    }
  }

  boolean hasShortShard() {
    forgetOldShortReports();
    return !shortReports.isEmpty();
  }

  /** A deposed leader may say so once, by mistake; a shard that has lost links keeps saying it. */
  IntStream shardsThatLostLinks() {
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

  /** Another node cannot reach it, though control may. */
  void suspect(int node) {
    suspectedAt.put(node, clock.getAsLong());
  }

  boolean isSuspect(int node) {
    Long at = suspectedAt.get(node);
    return at != null && clock.getAsLong() - at < SUSPICION_MILLIS;
  }

  long silentMillis(int node) {
    Heard last = heard.get(node);
    return listeningMillis() - (last == null ? sinceMillis : last.atMillis());
  }

  boolean isLate(int node, long millis) {
    return !heard.containsKey(node) || silentMillis(node) >= millis;
  }

  /** Neither this nor {@link #isUp} holds for a node that a new leader has yet to hear from. */
  boolean isDown(int node) {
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

  boolean isUp(int node) {
    return vitals(node).isPresent();
  }

  /** Up, or it has answered a new leader and has yet to send its first heartbeat there. */
  boolean isRunning(int node) {
    return isUp(node) || (answeredAt.containsKey(node) && !isDown(node));
  }

  /** Empty unless the node is up. */
  Optional<Vitals> vitals(int node) {
    return isDown(node) ? Optional.empty() : lastVitals(node);
  }

  Optional<Vitals> lastVitals(int node) {
    return Optional.ofNullable(heard.get(node)).map(Heard::vitals);
  }

  Optional<Vitals.Copy> copy(int node, int group) {
    return vitals(node).flatMap(vitals -> vitals.copy(group));
  }

  boolean hasCompleteCopy(int node, int group) {
    return copy(node, group).filter(Vitals.Copy::complete).isPresent();
  }

  Optional<Integer> leaderOf(Plan plan, int group) {
    return plan.placement(group).holders().stream()
        .filter(node -> copy(node, group).filter(Vitals.Copy::leads).isPresent())
        .findFirst();
  }

  /** Up, with every copy that it has opened complete. */
  boolean isReady(int node) {
    return vitals(node)
        .filter(
            vitals ->
                vitals.planVersion() > 0
                    && vitals.copies().stream().allMatch(Vitals.Copy::complete))
        .isPresent();
  }

  /** Whether the disk that it started with has been rid of what so many orders dropped. */
  boolean hasPurged(int node, int orders) {
    Heard last = heard.get(node);
    return last != null && last.purgedThrough() >= orders;
  }

  boolean keeps(int node, LayoutId layout, int stage, Extent extent) {
    return vitals(node).filter(vitals -> vitals.keeps(layout, stage, extent)).isPresent();
  }

  /** Empty unless the node is up and has opened that replica. */
  Optional<Vitals.Partition> partition(int node, long generation, int partition) {
    return vitals(node).stream()
        .flatMap(vitals -> vitals.partitions().stream())
        .filter(replica -> replica.generation() == generation && replica.partition() == partition)
        .findFirst();
  }

  /** Whether the node is up and has all retired stages of that partition. */
  boolean isCurrent(int node, Generation generation, int partition) {
    int retired = generation.directory().retired();
    return retired == 0
        ? isUp(node)
        : partition(node, generation.id(), partition)
            .filter(replica -> replica.stages() >= retired)
            .isPresent();
  }

  /** Whether no partition is moving, and all replicas of all are current. */
  boolean hasAllReplicas(Generation generation) {
    DirectoryLayout directory = generation.directory();
    return IntStream.range(0, directory.partitions().size())
        .allMatch(
            partition ->
                directory.replicas(partition).size() <= Plan.COPIES
                    && directory.replicas(partition).stream()
                        .allMatch(node -> isCurrent(node, generation, partition)));
  }

  /** Notes each committed plan. */
  void committed(Plan plan) {
    if (placedBy == null || !hasSamePlacements(plan, placedBy)) {
      placedBy = plan;
    }
  }

  /**
   * Whether a report was made under the plan's placements. The plan itself changes whenever a stage
   * opens or retires, which during a scan is too often for all nodes to be seen on one version.
   */
  boolean knowsPlacements(Vitals vitals, Plan plan) {
    Plan first = placedBy != null && hasSamePlacements(plan, placedBy) ? placedBy : plan;
    return vitals.planVersion() >= first.version();
  }

  private static boolean hasSamePlacements(Plan one, Plan other) {
    return one.control().equals(other.control()) && one.shards().equals(other.shards());
  }

  boolean hasHeardFromAll(Plan plan) {
    return plan.workers().stream().allMatch(node -> isUp(node) || isDown(node));
  }

  private boolean mayBeStarting(int node) {
    return !heard.containsKey(node) && clock.getAsLong() < startUpEndsMillis;
  }

  /** A clock that stands still while this leader does. */
  private long listeningMillis() {
    long now = clock.getAsLong();
    return (now <= lastTickMillis ? now : Math.min(now, lastTickMillis + MAX_TICK_MILLIS))
        - stalledMillis;
  }
}
