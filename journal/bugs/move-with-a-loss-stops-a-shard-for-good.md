# One lost node and one restart during a move stop a shard for good

**Found by** an independent test of recovery.

**How it showed.** The drained node restarted, and a member that was to stay was lost. The controller began a recovery epoch, but no election succeeded, even with `trust-disk`.

**Cause.** The new list needed the receiver's vote. The epoch had opened the receiver's log again, and Ratis refuses votes on a member that is not in both lists.

**Fix.** Every member votes and can stand. See [the mechanism](one-kill-in-a-move-stops-a-shard.md).

**Test.** `InterruptedMoveTest.theMoveEndsInANewEpochWithoutTheLeader`.
