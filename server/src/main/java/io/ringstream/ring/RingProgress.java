package io.ringstream.ring;

import io.ringstream.plan.Checkpoint;

/**
 * The point that a head offers control as the next checkpoint. Its positions are those of the last
 * parcel that has been all the way round. Its stages are the furthest that any parcel has seen, so
 * they may already hold some later links. That is harmless: if the ring starts again from here,
 * those links find their work done, and no answer is given before the ring has passed them.
 */
final class RingProgress {
  private Checkpoint point;
  private long positionsSequence = -1;
  private long stagesSequence = -1;
  private long lastWatermark;

  RingProgress(Checkpoint base) {
    this.point = base;
    this.lastWatermark = base.watermark();
  }

  /** The base, until a parcel has passed every stage of it. */
  Checkpoint point() {
    return point;
  }

  boolean hasStarted() {
    return stagesSequence >= 0;
  }

  /** The last watermark that has been all the way round. */
  long lastWatermark() {
    return lastWatermark;
  }

  void returned(long sequence, Checkpoint reached) {
    if (sequence > positionsSequence) {
      positionsSequence = sequence;
      point = reached.withStagesOf(point);
    }
    lastWatermark = Math.max(lastWatermark, reached.watermark());
    passed(sequence, reached);
  }

  /** Notes the stages that a parcel has passed. All earlier parcels have passed them too. */
  void passed(long sequence, Checkpoint reached) {
    if (reached.endStage() < point.endStage()) {
      point = point.startingAt(reached.firstStage());
    } else if (reached.endStage() > point.endStage() || sequence > stagesSequence) {
      stagesSequence = sequence;
      point = point.withStagesOf(reached).startingAt(point.firstStage());
    }
  }
}
