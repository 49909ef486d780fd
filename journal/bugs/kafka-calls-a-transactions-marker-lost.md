# `kafka` warned of lost links when Kafka had deleted only a transaction's marker

**Found by:** an independent review of the fixes to the senders.

**How it showed:** A start after the retention had passed named one offset as lost, though every message was saved.

**Cause:** The committed offset was one past the last message, and so before the marker.

**Fix:** When nothing waits, the offset moves to the consumer's position. What was deleted before any member fetched it
cannot be known, so the warning now speaks of any links that those offsets had.

**Test:** `GroupMemberTest.theOffsetPassesATransactionsMarkerSoThatItsDeletionIsNoGap`.
