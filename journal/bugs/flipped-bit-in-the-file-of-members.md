# A flipped bit in the file of members kept a replica out of its group

**Found by** an independent test of the core, on real processes.

**How it showed.** One bit of a node's `raft-meta.conf` turned member 2 into 3, and all three nodes restarted. That replica never caught up, and `check` found nothing.

**Cause.** The file has no checksum, and the log that could contradict it had been trimmed. The rejoining member asked only those of its list that had not answered. So it called node 3 for ever, and never heard the later list that node 1 had.

**Fix.** While one member has never answered, the others are asked again too (`RejoinGuard.toAsk`). That is as safe as if the member had started later.

**What is left.** Neither `check` nor the scrub finds such damage, and the member goes by the wrong list until it hears a later one. Ratis writes the file, so a checksum needs a file of its own that is kept in step through crashes.

**Test.** `DamagedMembersTest`, whose `theDamageIsFound` is expected to fail.

**Cost.** A member that waits for another calls the rest too, up to ten times a second.
