package io.ringstream.controller.protocol;

import io.ringstream.forest.bulk.BuildSpec;
import io.ringstream.forest.bulk.BuildStep;
import io.ringstream.forest.bulk.Channel;
import io.ringstream.forest.bulk.ShardPart;
import io.ringstream.forest.bulk.TaskSummary;
import io.ringstream.metadata.JobMatchCounts;
import io.ringstream.platform.codec.FeatureLevels;
import io.ringstream.platform.codec.Since;
import io.ringstream.platform.rpc.RpcRequest;
import io.ringstream.predicate.eval.Reach;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** What the active controller asks of the nodes that run the tasks of a bulk build. */
public final class BuildMessages {
  private BuildMessages() {}

  /**
   * One task, over one exact input.
   *
   * @param inputs a digest of the build's definition and of the results of all earlier steps
   */
  public record TaskId(long generation, int step, int task, long inputs) {}

  /**
   * What one attempt at a task produced. Attempts with the same digest can stand in for each other.
   *
   * @param links in the first step, those that survive the generation's cuts
   */
  public record TaskResult(
      TaskId id,
      long digest,
      TaskSummary summary,
      long links,
      JobMatchCounts counts,
      List<SentBlocks> sent) {
    public Optional<SentBlocks> sentOn(Channel channel) {
      return sent.stream().filter(blocks -> blocks.channel() == channel).findFirst();
    }

    public long sentBytes() {
      return sent.stream().mapToLong(SentBlocks::bytes).sum();
    }
  }

  /**
   * What a task sent on one channel.
   *
   * @param receivers a bit for each task that was sent anything
   */
  public record SentBlocks(Channel channel, long bytes, long digest, byte[] receivers) {
    public boolean includes(int task) {
      return task / Byte.SIZE < receivers.length
          && (receivers[task / Byte.SIZE] & (1 << (task % Byte.SIZE))) != 0;
    }
  }

  /**
   * What a node still has of a result.
   *
   * @param hasBaseFiles it has files of the base that it has not handed over
   */
  public record StoredOutput(TaskResult result, List<Channel> channels, boolean hasBaseFiles) {}

  /** Deletes the outputs in {@code discard}, and lists the rest. */
  public record ListOutputs(long generation, List<TaskId> discard)
      implements RpcRequest<OutputListing> {}

  /**
   * A node's part of a build.
   *
   * @param memoryBytes what it can give a task, or less if that is what the build has used so far
   */
  public record OutputListing(
      long memoryBytes, List<StoredOutput> outputs, @Nullable TaskId running) {}

  /** Where a task finds the blocks that one earlier task sent it on one channel. */
  public record BlockSource(int node, TaskId sender, long digest, Channel channel) {}

  /**
   * Starts a task unless it runs or has run, and waits a moment for its end. A node runs one task
   * at a time.
   *
   * @param sources in the order of reading. A later request may name other nodes for them.
   * @param replacing the only task that may be stopped for this one, so that a delayed request
   *     stops no later task
   * @param splits see {@link ShardPart#of}
   * @param reach which of the links that an earlier table of pairs covers the task reads, if any
   */
  public record RunTask(
      TaskId id,
      BuildSpec spec,
      BuildStep step,
      List<BlockSource> sources,
      @Nullable TaskId replacing,
      @Since(FeatureLevels.THIRD) int splits,
      @Since(FeatureLevels.THIRD) @Nullable Reach reach)
      implements RpcRequest<TaskStatus> {}

  /** The task that the node runs now, and the output of the one that was asked for. */
  public record TaskStatus(@Nullable RunningTask running, @Nullable StoredOutput finished) {}

  /**
   * How far a task has got.
   *
   * @param stalledMillis for how long it has been unable to read or to write, or else 0
   */
  public record RunningTask(
      TaskId id, LinksRead read, long sentBytes, long stalledMillis, boolean lacksRoom) {}

  /** What a task of the first step has found before that position of its shard. */
  public record LinksRead(long position, long links, JobMatchCounts counts) {
    public static final LinksRead NONE = new LinksRead(0, 0, JobMatchCounts.NONE);
  }

  /**
   * Moves the files that a task of the last step wrote into the node's replica of the partition.
   */
  public record HandOverBase(TaskId id, long digest, long ringEpoch)
      implements RpcRequest<RpcRequest.Done> {}
}
