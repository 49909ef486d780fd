package io.ringstream.ring;

import io.ringstream.forest.Extent;
import io.ringstream.forest.Journal;
import io.ringstream.forest.Stage;

/**
 * A stage on one of its keepers, replayed as the journal comes in. If the host is lost, the keeper
 * has next to nothing left to load; a full stage would take it ten seconds of a busy core.
 */
final class Standby {
  private final Stage stage;
  private final Journal journal;
  private Extent reached = Extent.EMPTY;
  private boolean failed;

  Standby(Stage stage, Journal journal) {
    this.stage = stage;
    this.journal = journal;
  }

  Stage stage() {
    return stage;
  }

  Extent reached() {
    return reached;
  }

  /** Its journal is damaged, or is from a node with more memory. */
  boolean hasFailed() {
    return failed;
  }

  boolean isShortOf(Extent goal) {
    return !failed && reached.bytes() < goal.bytes();
  }

  /** A few milliseconds' work. */
  void stepTowards(Extent goal) {
    replay(journal.read(reached, goal.bytes(), Holding.SLICE_BYTES));
  }

  /** They must follow on from what it has reached. None at all mean a damaged journal. */
  void replay(Journal.Frames frames) {
    failed = frames.bytes().length == 0 || !stage.replay(frames);
    reached = frames.end();
  }
}
