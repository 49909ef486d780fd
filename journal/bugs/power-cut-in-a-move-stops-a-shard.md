# A power cut during a replica's move leaves a shard without a leader

**Found by** an independent test of recovery.

**How it showed.** All five nodes were killed during a drain, and came back with their own disks. A shard, or the controller, elected nobody until an operator set `trust-disk`.

**Cause.** After a power cut an election needs every member of both lists. Ratis keeps the joining and the leaving member from voting once they have opened a log that ends in a joint configuration.

**Fix.** Every member votes and can stand. See [the mechanism](one-kill-in-a-move-stops-a-shard.md).

**Test.** `InterruptedMoveTest.theMoveEndsAfterAPowerCut`.
