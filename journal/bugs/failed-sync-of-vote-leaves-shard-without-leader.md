# A failed sync of a vote did not stop the node, and the member never stood for election again

**Found by** an independent test of storage.

**How it showed.** One sync of `raft-meta` failed in an election. The node ran on, and its shard had no leader a minute later.

**Cause.** Ratis logs the exception and ends the election's thread. It tells the state machine nothing.

**Fix.** `VoteFile` writes the file in Ratis's place, and stops the node if that fails. Ratis has no setting for this, so it is installed by reflection.
Two other syncs went on after a failure, and now stop the node: that of a run of the index, and that of the disk's probe.

**Test.** `FailedVoteSyncIT`.
