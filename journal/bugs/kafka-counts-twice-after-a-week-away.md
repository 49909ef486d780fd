# `kafka` counted messages twice after it had been away for over a week

**Superseded:** [a Kafka group now begins only with `--init`](../kafka-init.md), and that entry names the present tests.

**Found by:** an independent test of the senders. One case is open.

**How it showed:** An open batch was sent again after the cluster's promise to know it had ended. Worse, Kafka forgets
a group's offsets after a week, and the command then read all that the topic still had, in silence.

**Cause:** A batch had no time, and a group without offsets was taken for a new one.

**Fix:** A batch's metadata has its time, and an older one than a week needs `--resend-open-batches`. Each machine keeps
the offsets that it last committed in `~/.ringstream/kafka`. If Kafka has none for any partition of the topic that the folder has, the command ends
with code 2 and names it. It does not go on from there, as another member may have gone further.

**On a machine without those files,** a forgotten group looks like a new one. But it last read over a week ago, so it can repeat only
messages that are older than that. If the partition has any, the command ends with code 2 and asks which it is. It does not
ask about [a partition that it knows to be added](kafka-ends-at-an-added-partition-with-old-messages.md).

**Still open:** Whoever leaves `auto.offset.reset=earliest` set has answered "new" for good, and brokers may keep offsets for less than
a week. Neither Kafka nor a sensor's token can then tell the command more: a new group and a forgotten one get the same replies from both, and must do opposite things.

**Test:** `GroupMemberTest.anOpenBatchIsNotSentAfterAWeek` and `aGroupThatKafkaHasForgottenDoesNotBeginAgain`.
`aForgottenGroupIsKnownThoughOtherMachinesReadAllOfThisPartition` covers what a first fix missed.
`aGroupThatKafkaHasForgottenDoesNotBeginAgainOnAnotherMachine` covers a new machine. `aGroupThatKafkaForgotSoonerDoesNotBeginAgainOnAnotherMachine` is expected to fail.

**Cost:** One small file is written for each commit. Whoever deletes a group to read a topic again must delete its files too.
The first start on a topic with old messages needs an option.
