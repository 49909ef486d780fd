# A replica that lost its log is on the disk twice, and fills it

**Found by** an independent test of recovery.

**How it showed.** One bit flipped in a snapshot, on a disk that was 80% full. The node copied the whole shard again, ran out of room, and could not start any more.

**Cause.** A replica without a snapshot moves its segments to `aside/` and fetches them again. They were deleted only once no gap was left, and the fetching never looked at the disk.

**Fix.** `ReplicaMaintenance` deletes each segment in `aside/` as soon as the replica has those positions again in a closed segment, if their term histories agree.
Each fetch [first takes its room](lost-node-repair-overfills-the-other-disks.md).

**Test.** `DiscardedReplicaTest.aGapWaitsForRoomAndLinksThatAreBackAreNotKeptTwice`.
