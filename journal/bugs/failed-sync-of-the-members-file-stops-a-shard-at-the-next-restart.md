# A failed sync of the list of members was swallowed, and a later restart brought back the old list

**Found by** an independent test of storage.

**How it showed.** Writing `raft-meta.conf` failed on two nodes during a move. After the logs were trimmed and all nodes restarted, the shard's members disagreed on who they were, and elected nobody.

**Cause.** Ratis only logs that failure, and the entry with the list was then trimmed.

**Fix.** After each list that Ratis applies, `LogDurability` verifies that a new file has taken the old one's place, and otherwise stops the node. The entry is then still in the log.
At a start, a damaged or missing file is written again from the log. If the log has no list either, the replica is copied from the others.

**Test.** `FailedVoteSyncIT`.
