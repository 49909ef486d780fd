package io.ringstream.forest.bulk;

import java.nio.ByteBuffer;

/**
 * One step's work for one partition. The caller repeats {@link #work}, and gives the task a block
 * whenever it asks for one: the step's inputs in their order, each by sender, and each sender's
 * blocks as they were sent. The same input gives the same output, byte for byte.
 */
public interface BuildTask extends AutoCloseable {
  /** What a task needs next. */
  enum State {
    /** One call of {@link BuildTask#accept} or {@link BuildTask#endInput}. */
    NEEDS_INPUT,
    WORKING,
    DONE
  }

  /** Does a slice of work, which usually takes a few milliseconds. */
  State work();

  /** Takes whole records. The block may be reused when this returns. */
  void accept(Channel channel, ByteBuffer block);

  void endInput();

  /** The task must be done. */
  TaskSummary summary();

  /** Frees the task's memory and scratch files, whether or not it is done. */
  @Override
  void close();
}
