package io.ringstream.simulation;

import static io.ringstream.simulation.World.MILLI;
import static io.ringstream.simulation.World.SECOND;

import io.ringstream.simulation.Census.Event;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import java.util.stream.Stream;

/**
 * Stands in for Ratis and probation, for one group. It sees every member, so it needs no protocol
 * to be safe; but it gives the members no more than Raft does. They learn things late, a leader may
 * be deposed without knowing it, and nothing commits without a majority.
 */
final class LogGroup {
  private static final long STAGING_MICROS = 5 * SECOND;

  private final World world;
  private final Network network;
  private final int id;
  private final List<Entry> log = new ArrayList<>();
  private final TreeMap<Integer, List<Integer>> membersFrom = new TreeMap<>();
  private final Map<Integer, LogMember<?>> open = new TreeMap<>();
  private final List<LogDisk> disks = new ArrayList<>();
  private final Map<Integer, Integer> acknowledged = new HashMap<>();
  private final Set<Integer> sending = new HashSet<>();
  private LogMember<?> leader;
  private int term;
  private int inherited;
  private int committed;
  private List<Integer> staged = List.of();
  private long stagedUntilMicros;

  /** Without data it is a mere mark, or an order to erase. */
  record Entry(byte[] data, boolean erase) {
    static final Entry MARK = new Entry(null, false);
    static final Entry ERASE = new Entry(null, true);
  }

  LogGroup(World world, Network network, int id, List<Integer> founders) {
    this.world = world;
    this.network = network;
    this.id = id;
    membersFrom.put(0, founders);
  }

  void join(LogMember<?> member) {
    open.put(member.node(), member);
    acknowledged.remove(member.node());
    if (!disks.contains(member.disk())) {
      disks.add(member.disk());
    }
  }

  Entry entry(int index) {
    return log.get(index - 1);
  }

  boolean isLedBy(LogMember<?> member) {
    return leader == member;
  }

  boolean isStagedBy(LogMember<?> member) {
    return leader == member && !staged.isEmpty();
  }

  /** Empty if a change lies between what a member knows to be committed and what it holds. */
  Set<Integer> membersKnownTo(LogDisk disk) {
    Map.Entry<Integer, List<Integer>> newest = membersFrom.floorEntry(disk.held);
    return newest.getKey() > disk.knownCommitted ? Set.of() : new TreeSet<>(newest.getValue());
  }

  /** Only for the true leader. Returns the entry's index. */
  int append(Entry entry) {
    log.add(entry);
    int index = log.size();
    int appendedIn = term;
    world.after(
        world.around(MILLI),
        () -> {
          if (term == appendedIn && leader.isAwake()) {
            hold(leader, index);
            acknowledge(leader, index);
          }
        });
    replicate();
    return index;
  }

  void askToErase(LogMember<?> asker) {
    if (leader != null
        && leader.isLeader()
        && leader.isAwake()
        && network.joins(asker.node(), leader.node())) {
      append(Entry.ERASE);
    }
  }

  /** The true leader's heartbeat. False if it no longer hears a majority. */
  boolean beat() {
    if (world.nowMicros() > stagedUntilMicros) {
      staged = List.of();
    }
    hold(leader, log.size());
    acknowledge(leader, log.size());
    if (leader == null) {
      return false;
    }
    replicate();
    return isMajority(node -> canTalk(leader, node));
  }

  void resign(LogMember<?> member) {
    if (leader == member) {
      leader = null;
      term++;
    }
  }

  /** While on probation, a member's vote counts only in a unanimous election. */
  void stand(LogMember<?> candidate) {
    IntPredicate votes = node -> canTalk(candidate, node) && !open.get(node).hasLeader();
    boolean wins =
        isMajority(node -> votes.test(node) && !open.get(node).isOnProbation())
            || electorate().stream().allMatch(votes::test);
    if (wins && electorate().contains(candidate.node()) && candidate.disk().held >= committed) {
      elect(candidate);
    }
  }

  /** False if that member cannot take over now. */
  boolean handOver(int node) {
    boolean able =
        canTalk(leader, node)
            && !open.get(node).isOnProbation()
            && open.get(node).disk().held == log.size();
    if (able) {
      elect(open.get(node));
    }
    return able;
  }

  /** New members first catch up without a vote. */
  void changeMembers(List<Integer> wanted) {
    if (staged.isEmpty()) {
      staged = wanted;
      stagedUntilMicros = world.nowMicros() + STAGING_MICROS;
    }
  }

  private void elect(LogMember<?> winner) {
    world.happened(Event.ELECTION, "of node " + winner.node() + " in group " + id);
    int kept = winner.disk().held;
    if (log.subList(kept, log.size()).stream().anyMatch(entry -> entry.data() != null)) {
      world.happened(Event.FAILED_APPEND_DROPPED, id);
    }
    log.subList(kept, log.size()).clear();
    membersFrom.tailMap(kept, false).clear();
    disks.forEach(disk -> disk.held = Math.min(disk.held, kept));
    open.values().forEach(member -> member.forgetAfter(kept));
    acknowledged.clear();
    sending.clear();
    staged = List.of();
    inherited = kept;
    leader = winner;
    term++;
    winner.lead(append(Entry.MARK));
  }

  private void replicate() {
    for (LogMember<?> member : open.values()) {
      int node = member.node();
      if (member != leader && (electorate().contains(node) || staged.contains(node))) {
        send(member);
      }
    }
  }

  private void send(LogMember<?> follower) {
    if (!sending.add(follower.node())) {
      return;
    }
    int sentIn = term;
    int end = log.size();
    int committedThen = committed;
    world.after(
        network.delayMicros() + follower.latenessMicros(),
        () -> {
          boolean arrives =
              term == sentIn
                  && follower.isAwake()
                  && network.carries(leader.node(), follower.node());
          if (arrives) {
            receive(follower, end, committedThen);
          }
          world.after(
              network.delayMicros(),
              () -> {
                if (term == sentIn) {
                  replied(follower, arrives ? end : -1, committedThen);
                }
              });
        });
  }

  private void receive(LogMember<?> follower, int end, int committedThen) {
    if (follower.disk().held < leader.disk().trimmed) {
      world.happened(Event.SNAPSHOT_JUMP, "of node " + follower.node() + " in group " + id);
      follower.install(leader.disk());
    }
    hold(follower, end);
    follower.follow(leader.node(), committedThen);
  }

  private void replied(LogMember<?> follower, int end, int committedThen) {
    sending.remove(follower.node());
    if (end < 0
        || !leader.isAwake()
        || open.get(follower.node()) != follower
        || !network.carries(follower.node(), leader.node())) {
      return;
    }
    if (follower.needsMark()) {
      follower.endProbationAt(append(Entry.MARK));
    }
    acknowledge(follower, end);
    if (leader != null && (end < log.size() || committedThen < committed)) {
      send(follower);
    }
  }

  private static void hold(LogMember<?> member, int end) {
    member.disk().held = Math.max(member.disk().held, end);
  }

  private void acknowledge(LogMember<?> member, int end) {
    acknowledged.merge(member.node(), end, Math::max);
    int before = committed;
    for (int index = log.size(); index > Math.max(committed, inherited); index--) {
      int needed = index;
      if (leader.disk().held >= index
          && isMajority(node -> acknowledged.getOrDefault(node, 0) >= needed)) {
        committed = index;
      }
    }
    if (committed > before) {
      announce(before);
    }
    if (leader != null
        && !staged.isEmpty()
        && staged.stream()
            .allMatch(
                node ->
                    membersAt(committed).contains(node)
                        || acknowledged.getOrDefault(node, 0) >= committed)) {
      world.happened(Event.MEMBERS_CHANGED, "in group " + id + " to " + staged);
      membersFrom.put(log.size() + 1, staged);
      staged = List.of();
      append(Entry.MARK);
    }
  }

  private void announce(int committedBefore) {
    if (committedBefore < inherited && entry(inherited).data() != null) {
      world.happened(Event.FAILED_APPEND_COMMITTED, id);
    }
    leader.learnCommitted(committed);
    replicate();
    if (!electorate().contains(leader.node())) {
      leader.stepDown();
    }
  }

  private boolean canTalk(LogMember<?> from, int node) {
    return open.containsKey(node) && open.get(node).isAwake() && network.joins(from.node(), node);
  }

  private List<Integer> membersAt(int index) {
    return membersFrom.floorEntry(index).getValue();
  }

  /** Both the old members and the new, while they change. */
  private List<Integer> electorate() {
    return membersFrom.lastKey() <= committed
        ? membersAt(committed)
        : Stream.concat(membersAt(committed).stream(), membersAt(log.size()).stream()).toList();
  }

  private boolean isMajority(IntPredicate agrees) {
    return isMajority(membersAt(committed), agrees) && isMajority(membersAt(log.size()), agrees);
  }

  private static boolean isMajority(List<Integer> members, IntPredicate agrees) {
    int ayes = 0;
    for (int member : members) {
      ayes += agrees.test(member) ? 1 : 0;
    }
    return 2 * ayes > members.size();
  }
}
