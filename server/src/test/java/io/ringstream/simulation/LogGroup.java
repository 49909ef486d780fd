package io.ringstream.simulation;

import static io.ringstream.simulation.World.MILLI;
import static io.ringstream.simulation.World.SECOND;

import io.ringstream.platform.raft.LogEntryId;
import io.ringstream.platform.raft.RecoveryEpoch;
import io.ringstream.platform.raft.VoteCounter;
import io.ringstream.simulation.EventCounts.Event;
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
 * Stands in for Ratis and rejoin phase, for one epoch of one group. It sees every member, so it
 * needs no protocol to agree on terms and members; but it gives the members no more than Raft does.
 * They learn things late, a leader may be deposed without knowing it, and nothing commits without a
 * majority. Elections go by the members' own disks and the product's {@link VoteCounter} and {@link
 * RecoveryEpoch}.
 */
final class LogGroup {
  private static final long STAGING_MICROS = 5 * SECOND;

  private final World world;
  private final Network network;
  private final int id;
  private final List<Entry> log = new ArrayList<>();
  private final RecoveryEpoch epoch;
  private final List<Integer> founders;
  private final Map<Integer, LogMember<?>> open = new TreeMap<>();

  private final Map<Integer, Integer> acknowledged = new HashMap<>();
  private final Set<Integer> incomplete = new TreeSet<>();
  private final Set<Integer> sending = new HashSet<>();
  private LogMember<?> leader;
  private long term;
  private int inherited;
  private int committed;
  private List<Integer> staged = List.of();
  private long stagedUntilMicros;

  /**
   * Without data it is a mere mark, or a job to erase.
   *
   * @param members those in force from the entry {@code membersSince} on
   */
  record Entry(long term, byte[] data, boolean erase, List<Integer> members, int membersSince) {}

  LogGroup(World world, Network network, int id, RecoveryEpoch epoch, List<Integer> founders) {
    this.world = world;
    this.network = network;
    this.id = id;
    this.epoch = epoch;
    this.founders = founders;
    this.term = epoch.firstTerm();
  }

  void join(LogMember<?> member) {
    // A node whose metadata is older than its log can talk to nobody.
    if (member.disk().epoch == epoch.number()) {
      open.put(member.node(), member);
      acknowledged.remove(member.node());
    }
  }

  boolean isLedBy(LogMember<?> member) {
    return leader == member;
  }

  boolean isStagedBy(LogMember<?> member) {
    return leader == member && !staged.isEmpty();
  }

  /** Empty if a change lies between what a member knows to be committed and what it holds. */
  Set<Integer> membersKnownTo(LogDisk disk) {
    if (disk.held() == 0) {
      return new TreeSet<>(founders);
    }
    Entry last = disk.entry(disk.held());
    return last.membersSince() > disk.knownCommitted ? Set.of() : new TreeSet<>(last.members());
  }

  /** Whether a member rejoining has heard from enough of the others to know the term. */
  boolean tellsTermTo(LogMember<?> member, Set<Integer> heard) {
    open.keySet().stream()
        .filter(node -> node != member.node() && canTalk(member, node))
        .forEach(heard::add);
    return electorates(member).stream()
        .allMatch(
            members -> {
              List<Integer> unheard =
                  members.stream().filter(node -> !heard.contains(node)).toList();
              return 2 * unheard.size() <= members.size() || unheard.equals(List.of(member.node()));
            });
  }

  /** Whether a majority would tell that member just now that it still leads. */
  boolean confirms(LogMember<?> member) {
    return leader == member
        && isMajority(
            node -> node == member.node() || (canTalk(member, node) && open.get(node).knowsTerm()));
  }

  /** Only for the true leader. */
  Map<Integer, Long> syncedByFollowers() {
    var synced = new TreeMap<Integer, Long>();
    membersAt(log.size())
        .forEach(node -> synced.put(node, (long) acknowledged.getOrDefault(node, 0)));
    synced.remove(leader.node());
    return synced;
  }

  List<Integer> incompleteFollowers() {
    return incomplete.stream().filter(syncedByFollowers()::containsKey).toList();
  }

  /** What no other disk has is committed no longer. Only the controller knows if it mattered. */
  void loseAtOnce(List<Integer> nodes) {
    committed =
        open.values().stream()
            .filter(member -> !nodes.contains(member.node()))
            .mapToInt(member -> Math.min(committed, member.disk().sharedWith(log)))
            .max()
            .orElse(0);
  }

  long roundTripMicros() {
    return network.delayMicros() + network.delayMicros();
  }

  /** Only for the true leader. Returns the entry's index. */
  int append(byte[] data, boolean erase) {
    int since = log.isEmpty() ? 0 : log.getLast().membersSince();
    return append(new Entry(term, data, erase, membersAt(log.size()), since));
  }

  private int append(Entry entry) {
    log.add(entry);
    int index = log.size();
    long appendedIn = term;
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
      append(null, true);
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
    return confirms(leader);
  }

  void resign(LogMember<?> member) {
    if (leader == member) {
      leader = null;
      term++;
    }
  }

  void stand(LogMember<?> candidate) {
    LogEntryId last = candidate.disk().last();
    var votes = new HashMap<Integer, VoteCounter.Memory>();
    for (LogMember<?> voter : open.values()) {
      if (canTalk(candidate, voter.node())
          && !voter.hasLeader()
          && voter.mayVoteFor(last)
          && last.isAtLeast(voter.disk().last())) {
        votes.put(voter.node(), voter.memory());
      }
    }
    List<List<Integer>> electorates = electorates(candidate);
    if (open.get(candidate.node()) == candidate
        && epoch.admits(last)
        && candidate.mayVoteFor(last)
        && electorates.stream().anyMatch(members -> members.contains(candidate.node()))
        && electorates.stream().allMatch(members -> VoteCounter.elects(members, votes))) {
      elect(candidate);
    }
  }

  /** False if that member cannot take over now. */
  boolean handOver(int node) {
    boolean able =
        canTalk(leader, node)
            && !open.get(node).isRejoining()
            && open.get(node).disk().sharedWith(log) == log.size();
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
    int kept = winner.disk().sharedWith(log);
    if (kept < committed) {
      world.violated(
          "node " + winner.node() + " leads group " + id + " without committed entries", null);
      return;
    }
    if (log.subList(kept, log.size()).stream().anyMatch(entry -> entry.data() != null)) {
      world.happened(Event.FAILED_APPEND_DROPPED, id);
    }
    log.subList(kept, log.size()).clear();
    log.addAll(winner.disk().entries.subList(kept, winner.disk().held()));
    open.values().forEach(member -> member.forgetAfter(kept));
    acknowledged.clear();
    sending.clear();
    staged = List.of();
    inherited = log.size();
    leader = winner;
    term++;
    winner.lead(term, append(null, false));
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
    long sentIn = term;
    int end = log.size();
    int committedThen = committed;
    long delayMicros = network.delayMicros() + follower.latenessMicros();
    if (follower.isAwake() && network.carries(leader.node(), follower.node())) {
      follower.beginAppend(leader.node(), delayMicros);
    }
    world.after(
        delayMicros,
        () -> {
          boolean arrives =
              term == sentIn
                  && follower.isAwake()
                  && network.carries(leader.node(), follower.node())
                  && follower.mayFollow(term, leader.disk());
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
    if (follower.disk().sharedWith(log) < follower.disk().snapshotAt) {
      world.violated(
          "node " + follower.node() + " follows group " + id + " with a snapshot of other entries",
          null);
      return;
    }
    if (follower.disk().sharedWith(log) < leader.disk().trimmed) {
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
    if (follower.lacksSkippedData()) {
      incomplete.add(follower.node());
    } else {
      incomplete.remove(follower.node());
    }
    if (follower.needsMark()) {
      follower.endRejoinAt(append(null, false));
    }
    acknowledge(follower, end);
    if (leader != null && (end < log.size() || committedThen < committed)) {
      send(follower);
    }
  }

  private void hold(LogMember<?> member, int end) {
    member.disk().copyFrom(log, end);
  }

  private void acknowledge(LogMember<?> member, int end) {
    if (acknowledged.getOrDefault(member.node(), 0) < end) {
      acknowledged.put(member.node(), end);
      leader.followerSynced();
    }
    int before = committed;
    for (int index = log.size(); index > Math.max(committed, inherited); index--) {
      int needed = index;
      if (leader.disk().held() >= index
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
                    settledMembers().contains(node)
                        || acknowledged.getOrDefault(node, 0) >= committed)) {
      world.happened(Event.MEMBERS_CHANGED, "in group " + id + " to " + staged);
      List<Integer> members = staged;
      staged = List.of();
      append(new Entry(term, null, false, members, log.size() + 1));
    }
  }

  private void announce(int committedBefore) {
    if (committedBefore < inherited && log.get(inherited - 1).data() != null) {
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
    return index == 0 ? founders : log.get(index - 1).members();
  }

  /** A new epoch goes by its first leader's members, until it has committed something. */
  private List<Integer> settledMembers() {
    return membersAt(committed == 0 ? log.size() : committed);
  }

  private List<List<Integer>> electorates(LogMember<?> member) {
    LogDisk disk = member.disk();
    if (committed > 0 || disk.held() == 0) {
      return List.of(settledMembers(), membersAt(log.size()));
    }
    Entry last = disk.entry(disk.held());
    int since = last.membersSince();
    // The leaving member may alone have logged the change. It then stands under both lists, as
    // InterruptedMoveTest shows of real members.
    boolean leavesHalfway =
        !last.members().contains(member.node()) && since > Math.max(1, epoch.floor().index());
    return leavesHalfway
        ? List.of(disk.entry(since - 1).members(), last.members())
        : List.of(last.members());
  }

  /** Both the old members and the new, while they change. */
  private List<Integer> electorate() {
    return Stream.concat(settledMembers().stream(), membersAt(log.size()).stream()).toList();
  }

  private boolean isMajority(IntPredicate agrees) {
    return isMajority(settledMembers(), agrees) && isMajority(membersAt(log.size()), agrees);
  }

  private static boolean isMajority(List<Integer> members, IntPredicate agrees) {
    int ayes = 0;
    for (int member : members) {
      ayes += agrees.test(member) ? 1 : 0;
    }
    return 2 * ayes > members.size();
  }
}
