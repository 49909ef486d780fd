package io.ringstream.platform.raft;

import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.impl.ServerImplUtils;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.util.LifeCycle;
import org.jspecify.annotations.Nullable;

/**
 * Lets a group elect a leader at every step of a change of its members, which Ratis alone does not.
 *
 * <ol>
 *   <li><b>Every member votes, whatever configuration it has,</b> as in Raft. Ratis refuses if the
 *       voter's log does not yet, or no longer, name the voter or the candidate.
 *   <li><b>In a joint configuration, all members but the leader go by the union of both lists.</b>
 *       So the joining and the leaving member can stand, either of which may have the longest log.
 *       And a new leader's first entry names the union. Ratis would name the new list alone, though
 *       the joint configuration may not be committed, and the old list could elect a second leader.
 *   <li><b>While a group of one gains its second member, both go by the new list alone,</b> which
 *       has the same quorum. Ratis would let the first elect itself, even with an old disk.
 *   <li><b>A member that was opened with others never goes by a list of itself alone while it
 *       rejoins.</b> A log that is copied from its start has that list until the growth arrives,
 *       and Ratis would elect the member unasked. It goes by the members that it was opened with.
 * </ol>
 *
 * <p>A majority of the union shares a member with every majority of each list, because {@link
 * GroupReconfigurer} adds at most one member and removes at most one in a step. The rules against
 * old disks are applied before and after these, to the lists that were logged.
 */
final class MembershipElections {
  private final Supplier<RaftServer.Division> division;
  private final List<Integer> hint;
  private final RejoinGuard rejoinGuard;
  private volatile @Nullable Substitution substitution;

  private record Substitution(RaftConfiguration logged, RaftConfiguration union) {}

  interface RatisCall<R> {
    R run() throws IOException;
  }

  MembershipElections(
      Supplier<RaftServer.Division> division, List<Integer> hint, RejoinGuard rejoinGuard) {
    this.division = division;
    this.hint = hint;
    this.rejoinGuard = rejoinGuard;
  }

  /** The newest configuration as the log has it. */
  RaftConfiguration logged() {
    RaftConfiguration current = division.get().getRaftConf();
    Substitution last = substitution;
    return last != null && last.union().equals(current) ? last.logged() : current;
  }

  /** The members; both the new and the old while they change. Empty if the log names none. */
  static List<Set<Integer>> electorates(RaftConfiguration configuration) {
    return Stream.of(configuration.getCurrentPeers(), configuration.getPreviousPeers())
        .filter(peers -> !peers.isEmpty())
        .map(MembershipElections::nodes)
        .toList();
  }

  /**
   * Runs a call in which Ratis may take another configuration, and corrects that. No election of
   * this member begins in between, however long the thread stands still. Ratis ends one that is
   * under way before it takes anything from a leader. Calls must not overlap.
   *
   * @param appended the entries that the call brings
   */
  <R> R correcting(List<LogEntryProto> appended, RatisCall<R> call) throws IOException {
    List<Long> later =
        appended.isEmpty()
            ? List.of()
            : RatisInternals.configurationsFrom(division.get(), appended.getLast().getIndex() + 1);
    pause();
    try {
      return call.run();
    } finally {
      restore(appended);
      restoreFromLog(later);
      unite();
      resume();
    }
  }

  /** Keeps this member from beginning an election. It still votes, which depends on no list. */
  void pause() throws IOException {
    RatisInternals.pauseElections(division.get());
  }

  void resume() throws IOException {
    RaftServer.Division member = division.get();
    synchronized (member) {
      RatisInternals.resumeElections(member);
    }
  }

  /**
   * Ratis takes the configurations of an append first, and then drops them from memory together
   * with the uncommitted entries that the append replaces. This puts back those that the log has.
   */
  private void restore(List<LogEntryProto> appended) throws IOException {
    RaftServer.Division member = division.get();
    for (LogEntryProto entry : appended) {
      if (entry.hasConfigurationEntry()) {
        synchronized (member) {
          if (member.getRaftConf().getLogEntryIndex() < entry.getIndex()
              && member.getRaftLog().contains(TermIndex.valueOf(entry))) {
            RatisInternals.adopt(member, entry);
          }
        }
      }
    }
  }

  /** Ratis drops the configurations after an append too, though the log may keep their entries. */
  private void restoreFromLog(List<Long> indexes) throws IOException {
    for (long index : indexes) {
      LogEntryProto kept = division.get().getRaftLog().get(index);
      if (kept != null) {
        restore(List.of(kept));
      }
    }
  }

  /** Whether the fourth rule holds for that configuration. */
  boolean isOutgrown(RaftConfiguration configuration) {
    if (rejoinGuard.isOver()) {
      return false;
    }
    int self = RatisTransport.node(division.get().getId());
    return electorates(configuration).equals(List.of(Set.of(self)))
        && hint.stream().anyMatch(node -> node != self);
  }

  /**
   * Applies all rules but the first. It must run before an election timeout, and before a victory.
   */
  void unite() throws IOException {
    RaftServer.Division member = division.get();
    if (isOutgrown(member.getRaftConf())) {
      goByHint(member);
    }
    if (member.getRaftConf().getPreviousPeers().isEmpty()) {
      return;
    }
    synchronized (member) {
      RaftConfiguration joint = member.getRaftConf();
      List<RaftPeer> old = List.copyOf(joint.getPreviousPeers());
      List<RaftPeer> all =
          Stream.concat(joint.getCurrentPeers().stream(), old.stream()).distinct().toList();
      int current = joint.getCurrentPeers().size();
      // Earlier releases could log a larger step.
      boolean isOneStep = all.size() == current + 1 && all.size() <= old.size() + 1;
      boolean isSecondMember = old.size() == 1 && current == 2 && all.size() == 2;
      if ((isOneStep || isSecondMember) && !member.getInfo().isLeader()) {
        RaftConfiguration union =
            ServerImplUtils.newRaftConfiguration(
                all,
                List.of(),
                joint.getLogEntryIndex(),
                isSecondMember ? List.of() : old,
                List.of());
        substitution = new Substitution(joint, union);
        RatisInternals.replace(member, union);
      }
    }
  }

  private void goByHint(RaftServer.Division member) throws IOException {
    synchronized (member) {
      RaftConfiguration alone = member.getRaftConf();
      if (isOutgrown(alone) && !member.getInfo().isLeader()) {
        List<Integer> all =
            Stream.concat(hint.stream(), nodes(alone.getCurrentPeers()).stream())
                .distinct()
                .toList();
        RaftConfiguration union =
            ServerImplUtils.newRaftConfiguration(
                GroupReconfigurer.peers(all),
                List.of(),
                alone.getLogEntryIndex(),
                List.of(),
                List.of());
        substitution = new Substitution(alone, union);
        RatisInternals.replace(member, union);
      }
    }
  }

  /** Starts the election timer of a member for which Ratis would wait until a leader calls. */
  void allowStanding() throws IOException {
    unite();
    RaftServer.Division member = division.get();
    synchronized (member) {
      if (isStarting(member) && names(member, member.getId())) {
        RatisInternals.startAsFollower(member);
      }
    }
  }

  /**
   * Applies the first rule.
   *
   * @param hasLiveLeader a leader has called within the shortest election timeout
   * @param hasLostLeader that leader has since been found to be lost, which Ratis cannot know
   * @return empty if Ratis can decide the vote
   */
  Optional<RequestVoteReplyProto> vote(
      RequestVoteRequestProto request, boolean hasLiveLeader, boolean hasLostLeader)
      throws IOException {
    allowStanding();
    RaftServer.Division member = division.get();
    RaftPeerId candidate = RaftPeerId.valueOf(request.getServerRequest().getRequestorId());
    synchronized (member) {
      boolean isKnown =
          names(member, member.getId()) && names(member, candidate) && !isStarting(member);
      if (member.getInfo().isLeader()
          || !member.getInfo().isAlive()
          || (isKnown && !(request.getPreVote() && hasLostLeader))) {
        return Optional.empty();
      }
      LogEntryId last = RatisInternals.lastEntry(member);
      boolean granted =
          RatisTransport.idOf(request.getCandidateLastEntry()).isAtLeast(last)
              && (request.getPreVote()
                  ? hasLostLeader || !hasLiveLeader
                  : hasVoteLeft(member, request.getCandidateTerm(), candidate));
      if (granted && !request.getPreVote()) {
        RatisInternals.vote(member, request.getCandidateTerm(), candidate);
      }
      return Optional.of(reply(request, granted, member.getInfo().getCurrentTerm(), last));
    }
  }

  private static boolean hasVoteLeft(RaftServer.Division member, long term, RaftPeerId candidate)
      throws IOException {
    long current = member.getInfo().getCurrentTerm();
    RaftPeerId votedFor = RatisInternals.votedFor(member);
    return term > current
        || (term == current
            && (votedFor == null
                ? member.getInfo().getLeaderId() == null
                : votedFor.equals(candidate)));
  }

  private static RequestVoteReplyProto reply(
      RequestVoteRequestProto request, boolean granted, long term, LogEntryId last) {
    var header = request.getServerRequest();
    return RequestVoteReplyProto.newBuilder()
        .setServerReply(
            RaftRpcReplyProto.newBuilder()
                .setRequestorId(header.getRequestorId())
                .setReplyId(header.getReplyId())
                .setRaftGroupId(header.getRaftGroupId())
                .setCallId(header.getCallId())
                .setSuccess(granted))
        .setTerm(term)
        .setLastEntry(TermIndex.valueOf(last.term(), last.index()).toProto())
        .build();
  }

  private static boolean isStarting(RaftServer.Division member) {
    return member.getInfo().getLifeCycleState() == LifeCycle.State.STARTING;
  }

  private static boolean names(RaftServer.Division member, RaftPeerId peer) {
    return nodes(member.getRaftConf().getCurrentPeers()).contains(RatisTransport.node(peer));
  }

  private static Set<Integer> nodes(Collection<RaftPeer> peers) {
    return peers.stream()
        .map(peer -> RatisTransport.node(peer.getId()))
        .collect(Collectors.toSet());
  }
}
