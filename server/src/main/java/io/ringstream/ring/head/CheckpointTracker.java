package io.ringstream.ring.head;

import io.ringstream.metadata.RingCheckpoint;

/**
 * Tracks the point that a head offers the controller as the next checkpoint. Its positions are
 * those of the last message that has completed the ring. Its stages are the furthest that any
 * message has seen, so they may already hold some later links. That is harmless: if the ring starts
 * again from here, those links are applied again, which is idempotent, and no answer is given
 * before the ring has passed them.
 */
final class CheckpointTracker {
  private RingCheckpoint point;
  private long positionsSequence = -1;
  private long stagesSequence = -1;
  private long lastWatermark;

  CheckpointTracker(RingCheckpoint base) {
    this.point = base;
    this.lastWatermark = base.watermark();
  }

  /** The base, until a ring message has passed every stage of it. */
  RingCheckpoint point() {
    return point;
  }

  boolean hasStarted() {
    return stagesSequence >= 0;
  }

  /** The last watermark that has completed the ring. */
  long lastWatermark() {
    return lastWatermark;
  }

  void returned(long sequence, RingCheckpoint reached) {
    if (sequence > positionsSequence) {
      positionsSequence = sequence;
      point = reached.withStagesOf(point);
    }
    lastWatermark = Math.max(lastWatermark, reached.watermark());
    passed(sequence, reached);
  }

  /** Notes the stages that a ring message has passed. All earlier messages have passed them too. */
  void passed(long sequence, RingCheckpoint reached) {
    if (reached.endStage() < point.endStage()) {
      point = point.startingAt(reached.firstStage());
    } else if (reached.endStage() > point.endStage() || sequence > stagesSequence) {
      stagesSequence = sequence;
      point = point.withStagesOf(reached).startingAt(point.firstStage());
    }
  }
}
