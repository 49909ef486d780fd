# `kafka` lost a message if the reply that named it as unreadable was lost

**Found by:** an independent test of the senders.

**How it showed:** A mapping was changed, a reply was lost, and the mapping was put back. The message was neither saved nor a dead letter.

**Cause:** The node saved the rest of the batch, and only its first reply said what was missing.

**Fix:** `kafka` sends `Prefer: handling=strict`, and the node then saves all of a batch or nothing. A node of 0.3.0 ignores that header, where it would refuse a parameter, so the bug ends once all nodes are upgraded.

**Test:** `LinksOverHttpTest.aStrictBatchOfALogIsSavedWholeOrNotAtAll`.
