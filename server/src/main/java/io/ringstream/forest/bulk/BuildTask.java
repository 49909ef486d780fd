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

  /** The first step reads links, not blocks, and has {@link ContractTask}s instead. */
  static BuildTask create(BuildSpec spec, BuildStep step, int task, TaskOutput output) {
    var context = new TaskContext(spec, task, output);
    return switch (step.kind()) {
      case CONTRACT, EXPORT -> throw new IllegalArgumentException("that step reads links");
      case ADDRESS -> new AddressTask(context);
      case ORIENT -> new OrientTask(context, step.number());
      case WEIGH -> new WeighTask(context);
      case SETTLE -> new SettleTask(context);
      case OFFER -> new OfferTask(context, step.round());
      case CHOOSE -> new ChooseTask(context, step.round());
      case HOOK -> new HookTask(context, step.round());
      case RENAME -> new RenameTask(context);
      case CORE -> new CoreTask(context, Math.toIntExact(step.left().vertices()));
      case LABEL -> new LabelTask(context);
      case SCATTER -> new ScatterTask(context);
      case WRITE -> new WriteTask(context, step.left().entities());
    };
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
