package io.ringstream.platform.raft;

import java.io.IOException;
import java.util.function.LongFunction;

/**
 * Keeps a snapshot from an older {@link RecoveryEpoch} out of use until it is known to be part of
 * the present log. Raft can cut entries off a log, but never out of a snapshot.
 */
public final class SnapshotEpochGuard {
  private final RecoveryEpoch epoch;
  private volatile LogEntryId snapshot = LogEntryId.NONE;
  private volatile boolean settled;
  private volatile boolean diverged;
  private long confirmedTerm = -1;

  /** Asks a leader whether it has an entry. Blocks. */
  public interface Leader {
    boolean holds(LogEntryId entry) throws IOException;
  }

  public SnapshotEpochGuard(RecoveryEpoch epoch) {
    this.epoch = epoch;
  }

  /**
   * Decides whether the snapshot needs a leader's confirmation.
   *
   * @param nearestFloor this member's entry at the floor's index, or its last entry if its log ends
   *     before that; {@link LogEntryId#NONE} if the entry has been trimmed
   */
  public void opened(LogEntryId lastOfSnapshot, LogEntryId nearestFloor) {
    snapshot = lastOfSnapshot;
    settled = epoch.isSureToKeep(lastOfSnapshot) || precedesFloor(lastOfSnapshot, nearestFloor);
  }

  /**
   * By log matching, an entry from the leader that committed the floor proves that everything
   * before that entry is in that leader's log too. This holds even for a snapshot from a much older
   * epoch, which a new leader may have trimmed and so could not confirm.
   */
  private boolean precedesFloor(LogEntryId lastOfSnapshot, LogEntryId nearestFloor) {
    return !nearestFloor.equals(LogEntryId.NONE)
        && nearestFloor.term() == epoch.floor().term()
        && lastOfSnapshot.index() <= nearestFloor.index();
  }

  /**
   * Whether a member's own log leads from its snapshot to an entry of the leader. By log matching,
   * the snapshot is then part of the leader's history, even if the leader has trimmed it. Such a
   * log must be kept, because it may hold the links that the leader's snapshot only stands for.
   *
   * @param ownLog the member's entry at an index, or {@link LogEntryId#NONE}
   */
  public static boolean precedes(
      LogEntryId lastOfSnapshot, LogEntryId ofLeader, LongFunction<LogEntryId> ownLog) {
    return lastOfSnapshot.index() < ofLeader.index()
        && ownLog.apply(ofLeader.index()).equals(ofLeader);
  }

  /** An entry that is committed in this epoch commits all before it, the snapshot included. */
  public boolean isSettled(LogEntryId lastApplied) {
    if (!settled && !diverged && epoch.includes(lastApplied.term())) {
      settled = true;
    }
    return settled;
  }

  /**
   * Whether the snapshot has diverged from the leader's log. If so, the log must be closed and set
   * aside.
   */
  public boolean hasDiverged() {
    return diverged;
  }

  /**
   * Each leader is asked, since one that commits nothing binds no successor. Only one thread may
   * call.
   */
  public void requireHeldBy(Leader leader, long leaderTerm, LogEntryId lastApplied)
      throws IOException {
    if (isSettled(lastApplied) || confirmedTerm == leaderTerm) {
      return;
    }
    if (diverged || !leader.holds(snapshot)) {
      diverged = true;
      throw new IOException("the leader lacks this member's snapshot");
    }
    confirmedTerm = leaderTerm;
  }
}
