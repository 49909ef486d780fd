package io.ringstream.forest.bulk;

import io.ringstream.model.LinkAddress;

/** Sends each name's group to the shard of a link that spells the name out. */
final class AddressTask extends NameTask {
  private final RecordSender rows = context.newSender(Channel.ROWS);

  AddressTask(TaskContext context) {
    super(context, false);
  }

  @Override
  void takeName() {
    rows.send(
        LinkAddress.shard(LinkAddress.linkOf(LinkEnd.address(nameLink))),
        nameLink,
        groupLow,
        groupHigh,
        groupSize);
  }
}
