package io.ringstream.forest.bulk;

import java.util.BitSet;

/**
 * A task of the first step, which is given a shard's links in order. Its output does not depend on
 * how they are divided into chunks.
 */
public interface LinkTask extends AutoCloseable {
  /** {@code expectedLinks} sizes its tables, and must be the same in every attempt. */
  static LinkTask create(BuildSpec spec, ShardPart part, long expectedLinks, TaskOutput output) {
    return spec.table() == null
        ? new ContractTask(spec, part, output)
        : new ReadPairsTask(new TaskContext(spec, part.shard(), output), expectedLinks);
  }

  /** Adds those rows. */
  void add(HashedChunk chunk, BitSet rows);

  /** After the last link, does a slice of what {@link #finish} has to do. False if none is left. */
  default boolean finishSome() {
    return false;
  }

  TaskSummary finish();

  @Override
  void close();
}
