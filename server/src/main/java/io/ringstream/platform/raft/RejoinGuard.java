package io.ringstream.platform.raft;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a restarted member that may have lost state from violating Raft's safety.
 *
 * <p>Raft assumes that a disk keeps what was synced. A wiped disk, or one restored from an old
 * copy, breaks that, and its node cannot always tell. So every start begins with a rejoin phase,
 * with three rules:
 *
 * <ol>
 *   <li>It follows no leader until it has learned the newest term from enough of the others that
 *       the rest, with itself, are no majority. Else it could help a deposed leader to commit.
 *       Members that are known to have forgotten do not learn it from each other.
 *   <li>Its vote, for another or for itself, counts only in a quorum that has one vote to spare
 *       (see {@link VoteCounter}). Else it could vote twice in a term, or elect a peer that lacks
 *       what it once acknowledged.
 *   <li>The rejoin phase ends when it has applied an entry that was written after it started.
 * </ol>
 *
 * So after all were down at once, five members start again without one of them. Three need all
 * three, or else a new {@link RecoveryEpoch}.
 */
final class RejoinGuard {
  private static final long UNKNOWN = Long.MAX_VALUE;

  private final int self;
  private final long nonce;
  private final Map<Integer, TermAndConfig> heard = new HashMap<>();
  private long votedTerm = -1;
  private volatile @Nullable CopiedLog copy;
  private volatile @Nullable LogEntryId lossAcceptedAfter;
  private volatile long floorTerm = UNKNOWN;
  private volatile boolean over;
  private volatile boolean vouched;

  /**
   * What a member knows of its group.
   *
   * @param electorates the members; both the old and the new while they change
   * @param hasForgotten its log is a copy ({@link CopiedLog}) or is empty, and the group has no
   *     witness
   */
  record TermAndConfig(
      long term,
      long membersIndex,
      List<Set<Integer>> electorates,
      @JsonProperty("isCopy") boolean hasForgotten) {}

  RejoinGuard(int self, long nonce, @Nullable CopiedLog copy) {
    this.copy = copy;
    this.self = self;
    this.nonce = nonce;
  }

  /** Ends the rejoin phase, because the operator vouches for this member's disk. */
  void waive() {
    floorTerm = 0;
    end();
  }

  /** The operator gives up whatever the others had beyond this log, which ends with that entry. */
  void acceptLossAfter(LogEntryId last) {
    lossAcceptedAfter = last;
  }

  /** How another's vote counts for this member, if its log ends with that entry. */
  VoteCounter.Memory weigh(VoteCounter.Memory vote, LogEntryId last) {
    return vote == VoteCounter.Memory.EMPTY && last.equals(lossAcceptedAfter)
        ? VoteCounter.Memory.EMPTY_BUT_WITNESSED
        : vote;
  }

  /**
   * Lets a member vote that cannot have forgotten anything of its epoch. It still has to catch up.
   */
  void vouch() {
    floorTerm = 0;
    vouched = true;
  }

  long nonce() {
    return nonce;
  }

  boolean isOver() {
    return over;
  }

  boolean knowsTerm() {
    return floorTerm != UNKNOWN;
  }

  boolean mayFollow(long leaderTerm) {
    return leaderTerm >= floorTerm;
  }

  /** Whether this member's vote in that term counts in full. */
  boolean votesFreely(long term) {
    return (over || vouched) && term > floorTerm;
  }

  boolean isCopy() {
    return copy != null;
  }

  /** How this member's vote counts, if its log ends with that entry. */
  VoteCounter.Memory memory(RecoveryEpoch epoch, boolean votesFreely, LogEntryId last) {
    VoteCounter.Memory memory = epoch.memoryOf(votesFreely, last);
    CopiedLog unproven = copy;
    return memory == VoteCounter.Memory.UNPROVEN && unproven != null
        ? unproven.memory(last)
        : memory;
  }

  synchronized void heard(int member, TermAndConfig standing) {
    heard.put(member, standing);
  }

  /** This member has given its vote to another, since it started. */
  synchronized void voted(long term) {
    votedTerm = Math.max(votedTerm, term);
  }

  /**
   * Returns the members that it has yet to hear from. Once there are none, it knows the newest
   * term.
   */
  synchronized Set<Integer> review(TermAndConfig own) {
    TermAndConfig newest = own;
    for (TermAndConfig standing : heard.values()) {
      newest = standing.membersIndex() > newest.membersIndex() ? standing : newest;
    }
    var missing = new TreeSet<Integer>();
    boolean enough = true;
    for (Set<Integer> electorate : newest.electorates()) {
      List<Integer> unheard =
          electorate.stream().filter(member -> !vouchesForTerm(member, own)).toList();
      enough &= 2 * unheard.size() <= electorate.size();
      missing.addAll(unheard);
    }
    missing.remove(self);
    long term =
        heard.values().stream().mapToLong(TermAndConfig::term).reduce(own.term(), Math::max);
    if (!enough && !missing.isEmpty() && !isNewestAllTheSame(term, missing)) {
      return missing;
    }
    floorTerm = term;
    return Set.of();
  }

  /**
   * Whom to ask next. While one has never answered, the others are asked again too, since they may
   * have a later list of members by now, without that one.
   */
  synchronized Set<Integer> toAsk(TermAndConfig own) {
    var members = new TreeSet<>(review(own));
    if (!heard.keySet().containsAll(members)) {
      members.addAll(heard.keySet());
    }
    return members;
  }

  /** The rule allows for one disk that has forgotten. If this is one, no other may be. */
  private boolean vouchesForTerm(int member, TermAndConfig own) {
    TermAndConfig standing = heard.get(member);
    return standing != null && !(own.hasForgotten() && standing.hasForgotten());
  }

  /**
   * A majority that has forgotten may have deposed a leader that has yet to notice, as one on a
   * suspended machine. So unless no member is left that could be that leader, it follows only the
   * winner of a new election, which {@link VoteCounter} allows only if all have voted.
   */
  private boolean isNewestAllTheSame(long term, Set<Integer> doubted) {
    return heard.keySet().containsAll(doubted)
        && (votedTerm >= term || heard.values().stream().allMatch(TermAndConfig::hasForgotten));
  }

  void applied(long entryNonce) {
    if (entryNonce == nonce) {
      end();
    }
  }

  private void end() {
    CopiedLog proven = copy;
    if (proven != null) {
      proven.forget();
      copy = null;
    }
    over = true;
  }
}
