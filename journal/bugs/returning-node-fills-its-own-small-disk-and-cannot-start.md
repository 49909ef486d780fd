# A returning node fills its own small disk, stops, and cannot start

[One ledger on each node](../disk-ledger.md) has since replaced part of this fix.

**Found by** an independent check of clients' records under faults.

**How it showed.** Three nodes had disks of 150 MB. One was killed at 50%, and the others filled to 90%. Back again, it reached the last byte within seconds, and further starts failed.

**Cause.** There were two. A replica without a snapshot set its links aside and replayed its log, so it held them twice: 38 MB here, in open segments that nothing ever reads.
And a follower took the entries that it had missed whatever its room, although their credit had counted only the disks of the nodes that were up.

**Fix.** The open segment is deleted before the rest is set aside. A shard's follower takes entries that are already committed only if its file system has room for them twice,
and for all that the node's logs have yet to apply (`platform.raft.CatchUpRoom`). Otherwise it applies its own entries, and asks the leader to erase its log. A snapshot follows, and the gap waits for room like any other.
Gaps and the index make the same check, since they went by a measurement that was half a second old.

**Test.** `DiscardedReplicaTest.linksThatTheLogWillRepeatAreNotKeptTwice`, and `CatchUpRoomTest`. On real nodes the same story now peaks at 90%. With a smaller disk, or one that missed a cut, the node stays up, and the cluster is whole after a cut.

**Cost.** The rule goes by the file system, so catching up can still pass `disk-limit` by what the leaders' logs hold.
