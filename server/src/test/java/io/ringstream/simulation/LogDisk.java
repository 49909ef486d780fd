package io.ringstream.simulation;

/** What one member's disk holds of a group's log. Entries are counted from 1. */
final class LogDisk {
  /** It has the entries after {@code trimmed}, up to {@code held}. */
  int trimmed;

  int held;
  int knownCommitted;
  int snapshotAt;
  byte[] snapshot;

  /** Leaves out what is not known to be committed, which a later leader may overwrite. */
  LogDisk backUp() {
    var copy = new LogDisk();
    copy.trimmed = trimmed;
    copy.held = knownCommitted;
    copy.knownCommitted = knownCommitted;
    copy.snapshotAt = snapshotAt;
    copy.snapshot = snapshot;
    return copy;
  }
}
