package io.ringstream.build;

import io.ringstream.controller.protocol.BuildMessages.BlockSource;
import io.ringstream.forest.bulk.BuildTask;
import io.ringstream.forest.bulk.TaskSummary;
import java.nio.ByteBuffer;
import java.util.List;

/** Drives a task of any step but the first, which reads the blocks that earlier tasks sent it. */
record BlockTaskDriver(BuildTask task, BlockFetcher input) implements TaskDriver {
  @Override
  public TaskDriver.Outcome advance() {
    return switch (task.work()) {
      case NEEDS_INPUT -> feed();
      case WORKING -> TaskDriver.Outcome.WORKED;
      case DONE -> TaskDriver.Outcome.DONE;
    };
  }

  @Override
  public TaskSummary finish() {
    return task.summary();
  }

  @Override
  public void relocate(List<BlockSource> sources) {
    input.relocate(sources);
  }

  @Override
  public void close() {
    input.close();
    task.close();
  }

  private TaskDriver.Outcome feed() {
    BlockFetcher.InputBlock block = input.poll();
    if (block != null) {
      task.accept(block.channel(), ByteBuffer.wrap(block.bytes()));
    } else if (input.hasEnded()) {
      task.endInput();
    } else {
      return input.isStalled() ? TaskDriver.Outcome.STALLED : TaskDriver.Outcome.WAITING;
    }
    return TaskDriver.Outcome.WORKED;
  }
}
