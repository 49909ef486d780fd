# `kafka` saved nothing while one partition with an open batch had no leader

**Found by:** an independent test of the clients.

**How it showed:** A healthy partition waited for 90 s, in silence.

**Cause:** Asking for that partition's position timed out, which ended each turn before its commit.

**Fix:** The position is asked for without waiting. Lasting failures of Kafka are still not reported.

**Test:** `GroupMemberTest`.

**Cost:** None.
