# `kafka` counted a quiet topic twice after a short restart, if its group was shared

**Found by:** an independent test of the senders.

**How it showed:** 101 messages gave 201 links after an absence of 10 s.

**Cause:** Kafka expires a live group's offsets for a topic that no member reads by the time of their commit, and an
idle partition's offset was never committed again.

**Fix:** Every offset is committed again every 20 s, and when the command stops.

**Test:** `GroupMemberTest.theOffsetOfAQuietPartitionIsCommittedAgain`.
