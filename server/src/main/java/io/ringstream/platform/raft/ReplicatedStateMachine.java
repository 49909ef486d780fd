package io.ringstream.platform.raft;

import org.jspecify.annotations.Nullable;

/**
 * The deterministic state machine to which every member applies the entries of a log. One thread at
 * a time calls it.
 */
public interface ReplicatedStateMachine<R> {
  /** Applies a committed entry. The result goes to whoever appended it. */
  R apply(byte[] entry);

  /** Whether the state can be saved as it is now. */
  boolean canSnapshot();

  /** Makes all entries so far unnecessary: what it returns, with its own files, stands for them. */
  byte[] snapshot();

  /** Starts from this member's own last snapshot, if it has one. Comes before all else. */
  void open(byte @Nullable [] snapshot);

  /** Skips ahead to the leader's snapshot. */
  void jumpTo(byte[] snapshot);

  /** Lets go of its files, once its log has closed. */
  default void close() {}
}
