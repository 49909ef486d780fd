package io.ringstream.platform.raft;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Decides whether some votes form a quorum, allowing for voters whose disks have been rolled back.
 */
public final class VoteCounter {
  private VoteCounter() {}

  /** How far a voter can be trusted to remember its votes and the entries that it acknowledged. */
  public enum Memory {
    /** The voter has finished its rejoin phase (see {@link RejoinGuard}). */
    SOUND,
    /** The voter has restarted, and its disk may be an old copy. */
    UNPROVEN,
    /** The voter has restarted, and its files are known to be copies (see {@link CopiedLog}). */
    COPIED,
    /** The voter is a copy too, but has since got an entry from a later leader. */
    COPIED_BUT_LED,
    /**
     * The voter has restarted with an empty log, or with one that is known to have lost entries.
     */
    EMPTY,
    /**
     * The voter has an empty log too, but a {@link FloorCheck} has let it vote, or the operator
     * accepts the loss.
     */
    EMPTY_BUT_WITNESSED
  }

  /**
   * Whether those votes elect a leader. Every majority that ever committed an entry or elected a
   * leader must share a member with the voters that remember. That takes all of three restarted
   * members, three of four, and four of five. A voter with an empty log is known to have forgotten,
   * so it is discounted besides the one whose disk may be an old copy. If several are known to be
   * copies, all of those are discounted.
   */
  public static boolean elects(Collection<Integer> members, Map<Integer, Memory> votes) {
    List<Memory> cast = members.stream().map(votes::get).filter(Objects::nonNull).toList();
    long old =
        Math.max(
            count(cast, Memory.COPIED, Memory.COPIED_BUT_LED),
            cast.contains(Memory.UNPROVEN) ? 1 : 0);
    long forgetful = old + count(cast, Memory.EMPTY, Memory.EMPTY_BUT_WITNESSED);
    int majority = members.size() / 2 + 1;
    return (cast.size() == members.size() && isUnanimityEnough(cast, majority))
        || (cast.size() >= majority && cast.size() - forgetful + majority > members.size());
  }

  /**
   * Waiting could bring no better vote than a unanimous one. But a majority of empty or copied logs
   * without a witness may have committed entries that no other has. If no member has its own disk,
   * the whole group has been moved, and goes on from its copies.
   */
  private static boolean isUnanimityEnough(List<Memory> cast, int majority) {
    boolean wasMoved = count(cast, Memory.SOUND, Memory.UNPROVEN) == 0;
    return count(cast, Memory.EMPTY) + (wasMoved ? 0 : count(cast, Memory.COPIED)) < majority;
  }

  private static long count(List<Memory> cast, Memory... kinds) {
    return cast.stream().filter(List.of(kinds)::contains).count();
  }
}
