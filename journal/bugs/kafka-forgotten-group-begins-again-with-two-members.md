# A forgotten group of two members saved old messages again without asking

**Superseded:** [a Kafka group now begins only with `--init`](../kafka-init.md), and that entry names the present tests.

**Found by:** an independent test of the fix for added partitions, which had caused it.

**How it showed:** One member refused a partition with old messages and ended. The other took it over and saved its 100 messages again.

**Cause:** Any offset that the machine had seen in the topic made a partition count as added, even one that this run had just committed.

**Fix:** That fix is undone. Every partition without an offset is checked for old messages.

**Test:** `GroupMemberTest.aForgottenGroupAsksAboutAnOldPartitionThoughItHasBegunAYoungOne`.

**Cost:** An added partition with old messages ended the command again, until [another fix](kafka-ends-at-an-added-partition-with-old-messages.md).
