# `kafka` did not warn of a topic that was created again while it was stopped

**Superseded:** [a Kafka group now begins only with `--init`](../kafka-init.md), and that entry names the present tests.

**Found by:** an independent test of the clients.

**How it showed:** It read the new topic, and said nothing of the old one's unread messages.

**Cause:** Kafka deletes a group's offsets with their topic, and the machine's own record was kept under the topic's id.

**Fix:** The machine also keeps the id that it last saw under the topic's name.

**Test:** `GroupMemberTest.aTopicThatWasCreatedAgainWhileTheCommandWasStoppedIsReported`.
