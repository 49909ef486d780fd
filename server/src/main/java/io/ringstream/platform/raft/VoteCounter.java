package io.ringstream.platform.raft;

import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Decides whether some votes form a quorum, allowing for one voter whose disk has been rolled back.
 */
public final class VoteCounter {
  private VoteCounter() {}

  /** How far a voter can be trusted to remember its votes and the entries that it acknowledged. */
  public enum Memory {
    /** The voter has finished its rejoin phase (see {@link RejoinGuard}). */
    SOUND,
    /** The voter has restarted, and its disk may be an old copy. */
    UNPROVEN,
    /** The voter has restarted with an empty log. */
    EMPTY,
    /** The voter has an empty log too, but a {@link FloorCheck} has let it vote. */
    EMPTY_BUT_WITNESSED
  }

  /**
   * Whether those votes elect a leader. Every majority that ever committed an entry or elected a
   * leader must share a member with the voters that remember. That takes all of three restarted
   * members, three of four, and four of five. A voter with an empty log is known to have forgotten,
   * so it is discounted besides the one whose disk may be an old copy. A unanimous vote is enough,
   * since waiting could bring no better one, unless a majority has empty logs and no witness: those
   * members may have committed entries that no other has.
   */
  public static boolean elects(Collection<Integer> members, Map<Integer, Memory> votes) {
    List<Memory> cast = members.stream().map(votes::get).filter(Objects::nonNull).toList();
    long empty = Collections.frequency(cast, Memory.EMPTY);
    long forgetful =
        empty
            + Collections.frequency(cast, Memory.EMPTY_BUT_WITNESSED)
            + (cast.contains(Memory.UNPROVEN) ? 1 : 0);
    int majority = members.size() / 2 + 1;
    return (cast.size() == members.size() && empty < majority)
        || (cast.size() >= majority && cast.size() - forgetful + majority > members.size());
  }
}
