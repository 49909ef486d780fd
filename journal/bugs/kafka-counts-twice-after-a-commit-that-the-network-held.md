# `kafka` counted messages twice after a commit that the network held

**Found by:** an independent test of the clients.

**How it showed:** After an outage of 33 s, 1,100 messages gave 1,920 links.

**Cause:** The client gave up a socket with a commit in it, and went on in the same generation. Kafka accepted that commit later, and the member took the lower offset for another member's.

**Fix:** After a commit without a reply, the member leaves the group and joins as a new one before it commits again, so Kafka fences the old commit. The client also repeats commits unseen, so a running member overwrites an offset that is behind its own. Only that second measure would fail if the member were killed just then.

**Test:** `GroupMemberTest`.

**Cost:** A rebalance after each such commit.
