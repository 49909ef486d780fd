package io.ringstream.platform.raft;

import org.jspecify.annotations.Nullable;

/**
 * Keeps a member of a witnessed group from helping to replace entries that were acknowledged,
 * however many disks have been wiped or restored.
 *
 * <p>Each time that the log is opened, the witness is asked for the last entry that it has acted
 * on, the floor. Until it has answered, the member neither votes nor follows. So whatever the disk
 * has forgotten, the member knows a bound that every later leader must reach.
 *
 * <p>The controller's own group waits for nobody. Its floor is the newest entry that any node
 * reports to have seen, and it has none until one does.
 */
public final class FloorCheck {
  private volatile @Nullable LogEntryId floor;

  public FloorCheck(RecoveryEpoch epoch) {
    floor = epoch.kind() == RecoveryEpoch.Kind.WITNESSED ? null : LogEntryId.NONE;
  }

  /** The witness must have read the floor after the log was opened. */
  public void learn(LogEntryId acknowledged) {
    floor = acknowledged;
  }

  /** By Raft's leader completeness, a log that ends at or after the floor contains it. */
  public boolean mayVoteFor(LogEntryId lastOfCandidate) {
    LogEntryId known = floor;
    return known != null && lastOfCandidate.isAtLeast(known);
  }

  /** False until the floor is known. */
  public boolean isShort(LogEntryId last) {
    LogEntryId known = floor;
    return known != null && !last.isAtLeast(known);
  }

  /** A leader of an earlier term has been deposed, even if no disk remembers that. */
  public boolean mayFollow(long leaderTerm) {
    LogEntryId known = floor;
    return known != null && leaderTerm >= known.term();
  }
}
