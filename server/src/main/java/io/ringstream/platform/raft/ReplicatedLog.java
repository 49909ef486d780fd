package io.ringstream.platform.raft;

import io.ringstream.platform.rpc.RpcRequest;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** One member's interface to the Raft log of its group. */
public interface ReplicatedLog<R> {
  int MAX_ENTRY_BYTES = 2 << 20;

  /**
   * A follower that stalls for no longer than this gets entries, and no snapshot in their place.
   */
  long FOLLOWER_PATIENCE_MILLIS = 1_200;

  /** Completes once the entry is synced on a majority and applied here. Only for the leader. */
  CompletableFuture<R> append(byte[] entry);

  boolean isLeader();

  /**
   * Completes once a majority has confirmed that no later leader had been elected when it was
   * called. It writes nothing. Only for the leader.
   */
  CompletableFuture<RpcRequest.Done> confirmLeadership();

  /**
   * A committed entry, at or after every one that has reached the state machine so far. Empty
   * unless it is of the present term, since only then is every log that ends after it sure to
   * contain it.
   */
  Optional<LogEntryId> lastCommitted();

  /** For each other member, the last index that it is known to have synced. Only for the leader. */
  default Map<Integer, Long> syncedByFollowers() {
    return Map.of();
  }

  /**
   * The followers that {@linkplain ReplicatedStateMachine#lacksSkippedData lack data}, in order. It
   * is at least as new as an earlier result of {@link #syncedByFollowers}. Only for the leader.
   */
  default List<Integer> incompleteFollowers() {
    return List.of();
  }

  /**
   * Completes when {@link #syncedByFollowers} next shows new entries. Only the future of the last
   * call does, and the caller may complete it earlier.
   */
  default CompletableFuture<RpcRequest.Done> nextFollowerSync() {
    return new CompletableFuture<>();
  }

  /**
   * Returns this member's state for an election. It is empty while the member knows a leader,
   * unless it is a new member that has yet to catch up.
   */
  Optional<MemberElectionState> candidacy();

  /**
   * A member of a witnessed group neither votes nor follows before this. See {@link FloorCheck}.
   */
  default void learnFloor(LogEntryId acknowledged) {}

  /**
   * Applies the log through that entry, if it has it. The witness knows that it was committed,
   * which a member that has lost its leader may never have heard.
   */
  default void commitThrough(LogEntryId acknowledged) {}

  /**
   * Has the state machine {@linkplain ReplicatedStateMachine#salvage salvage} the log, which stays
   * as it is. Blocks.
   */
  default void salvage() {}

  /** Whether all that the state machine holds is known to belong to the log of that epoch. */
  boolean isReadableIn(int epoch);

  /**
   * The member that this one believes to be the leader, or {@link
   * io.ringstream.platform.rpc.RpcException#NOBODY}.
   */
  int leader();

  /** The last leader, while it fails to answer this member. A new leader keeps it for a moment. */
  default Optional<SilentLeader> silentLeader() {
    return Optional.empty();
  }

  /** Whether this member has proved, since it started, that it lacks nothing. */
  boolean isCaughtUp();

  /**
   * The members by the last committed change; empty while one is under way. At the leader that
   * begins when it waits for a newcomer, though the log says nothing yet: the change may finish
   * long after it has been cancelled.
   */
  Set<Integer> members();

  /**
   * Asks the leader to change the membership to these members, and to transfer leadership to the
   * first of them.
   */
  void reconfigure(List<Integer> wanted, boolean firstIsReady);

  /**
   * Asks the leader to transfer leadership to one of those members. Repeated calls try each in
   * turn.
   */
  default void handOver(List<Integer> successors) {}

  /**
   * Erases the log's entries. It completes when no entry that this member has applied by now is
   * left in its log files.
   */
  CompletableFuture<RpcRequest.Done> erase();

  /** Reads this member's files, and rewrites them if one is damaged. Blocks. */
  default void scrub() {}

  /** Returns false once the log has stopped by itself, and has to be opened again. */
  boolean isAlive();

  void close();

  record SilentLeader(int node, long silentMillis) {}

  /** Whether a group that had one member has had several since, by the logs of other nodes. */
  enum Growth {
    /** One of them shows it. */
    SHOWN,
    /** All have answered, and none shows it. */
    DENIED,
    /** One that is silent might show it. */
    UNKNOWN
  }

  /** Opens logs. */
  interface Factory {
    /**
     * Opens a log, and blocks while it reads the disk.
     *
     * @param members whom to ask about the group, if the disk does not say
     * @param snapshotBytes how much may be logged between snapshots
     */
    <R> ReplicatedLog<R> open(
        int group,
        Path folder,
        List<Integer> members,
        RecoveryEpoch epoch,
        long snapshotBytes,
        ReplicatedStateMachine<R> machine);

    /** Throws {@link java.io.UncheckedIOException} if a read of that log's small files fails. */
    default void requireReadable(Path folder) {}

    /**
     * The same, but if the group has a leader without this member, it sets the log aside instead,
     * and returns true. Blocks.
     */
    default boolean setAsideIfUnreadable(int group, Path folder, List<Integer> members) {
      return false;
    }

    /** Whether the log in that folder, which is not open, would elect its member unasked. */
    default boolean hasOneMember(Path folder) {
      return false;
    }

    /** Whether that folder has no log, or one that is not open and has no entry. */
    default boolean isEmpty(Path folder) {
      return false;
    }

    /** Whether the log in that folder, which is not open, ends at or after that entry. */
    default boolean reaches(Path folder, LogEntryId entry) {
      return true;
    }

    /** Asks the logs of the others among those members. Blocks. */
    default Growth growthOf(int group, List<Integer> members) {
      return Growth.DENIED;
    }

    /** Whether the operator vouches for this node's disk. */
    default boolean trustsDisk() {
      return false;
    }

    /** Whether the files in that folder, whose log is not open, are known to be copies. */
    default boolean isCopy(Path folder) {
      return false;
    }
  }
}
