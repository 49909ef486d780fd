# `kafka` did not warn when Kafka had lost the end of an open batch

**Found by:** an independent test of the clients.

**How it showed:** 100 messages were gone, and no gap was counted.

**Cause:** A later epoch within the batch's offsets only cut the batch short.

**Fix:** It is reported as a gap.

**Test:** `GroupMemberTest`.

**Cost:** None.
