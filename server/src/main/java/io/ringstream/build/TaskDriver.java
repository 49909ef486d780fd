package io.ringstream.build;

import io.ringstream.controller.protocol.BuildMessages.BlockSource;
import io.ringstream.controller.protocol.BuildMessages.LinksRead;
import io.ringstream.forest.bulk.TaskSummary;
import java.util.List;

/** Feeds one task its input, a slice at a time. */
interface TaskDriver extends AutoCloseable {
  /** What a slice came to. */
  enum Outcome {
    WORKED,
    /** Input is on its way. */
    WAITING,
    /** Its input cannot be read just now. */
    STALLED,
    DONE
  }

  Outcome advance();

  /** How long to leave the loop to other tasks, after a turn that ended with work. */
  default long restMillis() {
    return 0;
  }

  /** The task must be done. */
  TaskSummary finish();

  default LinksRead read() {
    return LinksRead.NONE;
  }

  /** See {@link BlockFetcher#relocate}. */
  default void relocate(List<BlockSource> sources) {}

  @Override
  void close();
}
