# After an outage of 33 s, `kafka` ended with 2 at every start

**Found by:** an independent test of the clients.

**How it showed:** The cluster refused a sequence that was 64 or more behind.

**Cause:** [A late commit](kafka-counts-twice-after-a-commit-that-the-network-held.md) reopened an old batch.

**Fix:** That commit is now fenced.

**Test:** `GroupMemberTest`.

**Cost:** None.
