package io.ringstream.simulation;

import io.ringstream.platform.raft.LogEntryId;
import io.ringstream.platform.raft.ReplicatedStateMachine.LoggedEntry;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;

/** What one member's disk holds of a group's log. Entries are counted from 1. */
final class LogDisk {
  /** Those up to {@code trimmed} are kept only for their terms, and are never sent or applied. */
  final List<LogGroup.Entry> entries = new ArrayList<>();

  int trimmed;
  int epoch;
  int knownCommitted;
  int snapshotAt;
  byte[] snapshot;

  int held() {
    return entries.size();
  }

  LogGroup.Entry entry(int index) {
    return entries.get(index - 1);
  }

  LogEntryId idOf(int index) {
    return index == 0 ? LogEntryId.NONE : new LogEntryId(entry(index).term(), index);
  }

  LogEntryId last() {
    return idOf(held());
  }

  /** {@link LogEntryId#NONE} if that entry is trimmed or not there yet. */
  LogEntryId logged(long index) {
    return index > trimmed && index <= held() ? idOf((int) index) : LogEntryId.NONE;
  }

  boolean holds(LogEntryId entry) {
    return entry.equals(logged(entry.index())) || entry.equals(idOf(snapshotAt));
  }

  /** The first entry that can still be compared. */
  LogEntryId oldest() {
    return idOf(Math.min(trimmed + 1, snapshotAt));
  }

  Iterator<LoggedEntry> dataAfterSnapshot() {
    return entries.subList(snapshotAt, held()).stream()
        .filter(entry -> entry.data() != null)
        .map(entry -> new LoggedEntry(entry.term(), entry.data()))
        .iterator();
  }

  /** How many of its first entries are also that log's. */
  int sharedWith(List<LogGroup.Entry> log) {
    int shared = Math.min(held(), log.size());
    while (shared > 0 && entry(shared).term() != log.get(shared - 1).term()) {
      shared--;
    }
    return shared;
  }

  /** Takes the first {@code end} entries of the leader's log, in place of any that differ. */
  void copyFrom(List<LogGroup.Entry> log, int end) {
    int shared = sharedWith(log);
    if (shared < end) {
      entries.subList(shared, held()).clear();
      entries.addAll(log.subList(shared, end));
    }
  }

  LogDisk backUp() {
    var copy = new LogDisk();
    copy.entries.addAll(entries);
    copy.trimmed = trimmed;
    copy.epoch = epoch;
    copy.knownCommitted = knownCommitted;
    copy.snapshotAt = snapshotAt;
    copy.snapshot = snapshot;
    return copy;
  }
}
