package io.ringstream.forest.bulk;

/** Sends away the members that other partitions list. */
final class ScatterTask extends NameTask {
  private final RecordSender members = context.newSender(Channel.MEMBERS);

  ScatterTask(TaskContext context) {
    super(context, false);
  }

  @Override
  void takeName() {
    if (memberPartition() != context.task) {
      members.send(memberPartition(), sizeKey(groupSize), groupLow, groupHigh, nameLink, treeLink);
    }
  }
}
