package io.ringstream.platform.raft;

/**
 * A range of Raft terms in which a group starts afresh, authorized by an outside witness.
 *
 * <p>Two members of three cannot rule out that one of their disks is an old copy. A witness that
 * knows the last entry that matters can let them go on all the same. It stops accepting results
 * from older epochs, and names that entry as the floor. Members then keep three rules:
 *
 * <ol>
 *   <li>They take part only in terms of their own epoch. So a vote that was forgotten in an earlier
 *       epoch cannot be given twice, and an old leader cannot commit with them.
 *   <li>They vote only for a candidate whose log {@linkplain #admits reaches the floor}.
 *   <li>Entries beyond the floor may be lost even if Raft had committed them. So a member whose
 *       snapshot {@linkplain #isSureToKeep may hold such entries} asks the leader before it follows
 *       or is read, and starts from nothing if the leader lacks them.
 * </ol>
 *
 * @param floor an entry that the leader of its own term committed, and that must never be lost
 * @param vouched the witness saw this very process in the epoch before, and the log is opened for
 *     the first time since. So it has forgotten nothing of this epoch, and votes like any member.
 */
public record RecoveryEpoch(int number, LogEntryId floor, boolean vouched, Kind kind) {
  /** For a group that is being founded. */
  public static final RecoveryEpoch FIRST =
      new RecoveryEpoch(0, LogEntryId.NONE, false, Kind.FOUNDING);

  /** For a group that exists and has no witness. It never has another epoch. */
  public static final RecoveryEpoch ONLY =
      new RecoveryEpoch(0, LogEntryId.NONE, false, Kind.UNWITNESSED);

  /** Enough for an election every second for thirty years. */
  private static final long TERMS = 1_000_000_000;

  /** What a member knows of the group's past, apart from its own disk. */
  public enum Kind {
    /** No node knows of the group, so an empty log has lost nothing. */
    FOUNDING,
    /** A witness names the last entry that matters. See {@link FloorCheck}. */
    WITNESSED,
    /** The group has a past, and only its members' disks say what that is. */
    UNWITNESSED
  }

  static int numberOf(long term) {
    return (int) (term / TERMS);
  }

  public long firstTerm() {
    return number * TERMS;
  }

  public boolean includes(long term) {
    return numberOf(term) == number;
  }

  /** By Raft's leader completeness, a log that ends at or after the floor contains it. */
  public boolean admits(LogEntryId lastOfCandidate) {
    return number == 0 || lastOfCandidate.isAtLeast(floor);
  }

  /** Whether every leader of this epoch is known to have that committed entry. */
  public boolean isSureToKeep(LogEntryId committed) {
    return committed.equals(LogEntryId.NONE)
        || committed.epoch() == number
        || (committed.epoch() == floor.epoch() && committed.index() <= floor.index());
  }

  /** How the vote of a member with that last entry counts in a {@link VoteCounter}. */
  public VoteCounter.Memory memoryOf(boolean votesFreely, LogEntryId last) {
    if (votesFreely) {
      return VoteCounter.Memory.SOUND;
    }
    if (last.term() > 0 || kind == Kind.FOUNDING) {
      return VoteCounter.Memory.UNPROVEN;
    }
    return kind == Kind.WITNESSED
        ? VoteCounter.Memory.EMPTY_BUT_WITNESSED
        : VoteCounter.Memory.EMPTY;
  }

  RecoveryEpoch unvouched() {
    return new RecoveryEpoch(number, floor, false, kind);
  }
}
