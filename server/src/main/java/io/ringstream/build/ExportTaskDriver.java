package io.ringstream.build;

import io.ringstream.controller.protocol.BuildMessages.BlockSource;
import io.ringstream.forest.bulk.ExportTask;
import io.ringstream.forest.bulk.TaskSummary;
import io.ringstream.platform.rpc.RpcException;
import io.ringstream.shard.read.GenerationLinks;
import io.ringstream.shard.store.PositionRange;
import java.util.List;
import java.util.function.Function;

/**
 * Drives the last step of an export, which reads both blocks and this node's replica of a shard.
 */
final class ExportTaskDriver implements TaskDriver {
  static final int SLICE_LINKS = 16_384;

  private final ExportTask task;
  private final BlockTaskDriver blocks;
  private final Function<PositionRange, GenerationLinks> links;
  private final ExportOutput output;
  private boolean isSorted;
  private boolean hasEnded;

  ExportTaskDriver(
      ExportTask task,
      BlockFetcher input,
      Function<PositionRange, GenerationLinks> links,
      ExportOutput output) {
    this.task = task;
    this.blocks = new BlockTaskDriver(task, input);
    this.links = links;
    this.output = output;
  }

  @Override
  public Outcome advance() {
    if (output.isBehind()) {
      return output.isFailing() ? Outcome.STALLED : Outcome.WAITING;
    } else if (task.needsNames()) {
      return readNames();
    } else if (!isSorted) {
      Outcome outcome = blocks.advance();
      isSorted = outcome == Outcome.DONE;
      return isSorted ? Outcome.WORKED : outcome;
    } else if (!hasEnded) {
      hasEnded = true;
      output.end();
      return Outcome.WORKED;
    }
    return Outcome.DONE;
  }

  private Outcome readNames() {
    long first = task.firstNeeded();
    try {
      links
          .apply(new PositionRange(first, task.lastNeeded() + 1))
          .filterInto((chunk, _, positions) -> task.name(chunk, positions, output));
    } catch (RpcException _) {
      return Outcome.STALLED;
    }
    return task.needsNames() && task.firstNeeded() == first ? Outcome.STALLED : Outcome.WORKED;
  }

  @Override
  public TaskSummary finish() {
    return blocks.finish();
  }

  @Override
  public void relocate(List<BlockSource> sources) {
    blocks.relocate(sources);
  }

  @Override
  public void close() {
    output.close();
    blocks.close();
  }
}
