# A million watched names and their alerts killed the nodes

**Found by:** an independent test of the limits on memory.

**How it showed:** Nodes of 1g with a million watched names ran out of heap after 840,000 alerts or more.

**Cause:** The controller's state of about 85 MB was encoded into one array for each snapshot, which the encoder held twice, and which was copied again for its checksum. Reading, verifying and installing a snapshot made two copies each.

**Fix:** The controller's snapshot is streamed to its file. One of over 8 MiB is also verified and decoded as a stream. The file's bytes are as before.

**Test:** `SnapshotStreamingTest`.

**Cost:** A large snapshot is read twice, because its checksum is verified before it is decoded.

Watches and alerts later got [a share of the budget](watches-have-no-share-of-the-memory-budget.md).
