# `kafka` ended at an added partition that had old messages

**Superseded:** [a Kafka group now begins only with `--init`](../kafka-init.md), and that entry names the present tests.

**Found by:** an independent test of the check for forgotten groups, which had caused it.

**How it showed:** A running command ended with code 2 when its topic got a partition whose first message was dated over a week ago. It named the remedy, and nothing was lost.

**Cause:** Such a partition looks like one whose offset Kafka has forgotten.

**First attempt:** Not asking on a machine that had read the topic [counted messages twice](kafka-forgotten-group-begins-again-with-two-members.md), and was undone.

**Fix:** Each member notes every hour how many partitions its topics have. Kafka keeps offsets for a week, so it cannot have forgotten one of a partition that did not exist a week ago.
A machine that never saw the topic without the partition knows no more than before, and still asks.

**Test:** `GroupMemberTest.aNewPartitionOfAGroupThatKafkaKnowsMayHaveOldMessages` and `aPartitionThatWasAddedWhileTheCommandWasStoppedIsNewOnlyWithinAWeek`,
and with a real broker `KafkaIT.aPartitionThatIsAddedWithOldMessagesIsRead`.

**Cost:** One request and one small file an hour for each topic.
