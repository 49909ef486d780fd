package io.ringstream.ring.stage;

import io.ringstream.forest.GroupSizeHistogram.SnapshotPoint;
import io.ringstream.forest.Stage;
import io.ringstream.ring.protocol.TakeoverMessages.ResumePoint;
import io.ringstream.ring.protocol.TakeoverMessages.StageInput;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Applies each input to a stage once, however often a new term sends it, and applies whole rounds
 * only. The first host and every later one go through this, so their stages are the same.
 */
final class StageBuilder {
  private final Stage stage;
  private final List<byte[]> parts = new ArrayList<>();
  private long lastSequence = -1;
  private @Nullable ResumePoint resume;

  StageBuilder(Stage stage) {
    this.stage = stage;
  }

  /** Whether the message reaches this stage after the one that sealed it. */
  boolean wasSealedBefore(long sequence) {
    return stage.isSealed() && sequence > lastSequence;
  }

  /** Returns the snapshot point, if the input is new and asks for one. */
  @Nullable SnapshotPoint apply(StageInput input, @Nullable ResumePoint point) {
    if (input.sequence() <= lastSequence) {
      return null;
    }
    lastSequence = input.sequence();
    parts.addAll(input.bundles());
    if (input.isPart()) {
      return null;
    }
    parts.forEach(stage::passWindow);
    parts.clear();
    resume = point == null ? null : point.after(resume);
    if (input.seals()) {
      stage.seal();
    }
    // This ends a frame of the journal, and cursors count on the same frames at every host.
    stage.stats();
    return input.marks() ? stage.mark() : null;
  }

  /** A new head feeds the round again that the last one did not send whole. */
  void dropParts() {
    parts.clear();
  }

  @Nullable ResumePoint resume() {
    return resume;
  }

  void resumeAt(@Nullable ResumePoint point) {
    resume = point;
  }
}
