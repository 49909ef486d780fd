package io.ringstream.platform.raft;

import com.google.common.io.ByteSource;
import io.ringstream.platform.disk.FileContent;
import java.io.IOException;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/**
 * The deterministic state machine to which every member applies the entries of a log. One thread at
 * a time calls it.
 */
public interface ReplicatedStateMachine<R> {
  /** An entry of a member's own log, which may never have been committed. */
  record LoggedEntry(long term, byte[] data) {}

  /** Names the Raft term of the entry that is applied next. */
  default void noteTerm(long term) {}

  /** Applies a committed entry. The result goes to whoever appended it. */
  R apply(byte[] entry);

  /** Whether the state can be saved as it is now. */
  boolean canSnapshot();

  /** Whether a snapshot is due, however little has been logged since the last. */
  default boolean wantsSnapshot() {
    return false;
  }

  /**
   * Takes a snapshot. The returned bytes, together with the state machine's own files, replace all
   * entries so far.
   */
  byte[] snapshot();

  /**
   * Starts from this member's own last snapshot, if it has one. It is called before any other
   * method.
   */
  void open(byte @Nullable [] snapshot);

  /**
   * The log is about to be dropped, with entries that may have been acknowledged. A machine whose
   * snapshot does not hold all its data must keep theirs, and must not change its state. The next
   * call is {@link #jumpTo}, or {@link #open} on the machine's successor.
   *
   * @param snapshot this member's own, which the entries follow
   */
  default void salvage(byte @Nullable [] snapshot, Iterator<LoggedEntry> entries) {}

  /** False if its snapshot holds all its data, so that {@link #salvage} has nothing to do. */
  default boolean needsSalvage() {
    return true;
  }

  /** The log counts as holding the leader's snapshot from now on. {@link #jumpTo} follows. */
  default void beginJump() {}

  /**
   * Whether it has yet to fetch data of the entries that a snapshot has replaced, from {@link
   * #beginJump} on. The leader is told. Any thread may call.
   */
  default boolean lacksSkippedData() {
    return false;
  }

  /** Installs the leader's snapshot. */
  void jumpTo(byte[] snapshot);

  /** Like {@link #snapshot}. A machine with a large state overrides this and the next two. */
  default FileContent snapshotContent() {
    byte[] bytes = snapshot();
    return out -> out.write(bytes);
  }

  default void openStored(@Nullable ByteSource snapshot) throws IOException {
    open(snapshot == null ? null : snapshot.read());
  }

  default void jumpToStored(ByteSource snapshot) throws IOException {
    jumpTo(snapshot.read());
  }

  /**
   * Whether its files are damaged in a way that a replay of the log repairs. Any thread may call.
   */
  default boolean needsReplay() {
    return false;
  }

  /** Releases its files, once its log has closed. */
  default void close() {}
}
