# A follower without room leaves a shard without a leader if another node is down (open)

**Found by** an independent test of [the fix for a returning node](returning-node-fills-its-own-small-disk-and-cannot-start.md).

**How it showed.** A node woke with less room than it had missed, while another was down. Their shards took no links, and the status advised `trust-disk`, which does not help.

**Cause.** The follower asks the leader to erase its log, so that a snapshot comes. The erasure is an entry, and its majority needs that follower. Without the rule on room, the node would fill its disk and stop.

**Fix.** Only the advice is mended: if one of the shard's running nodes has a full disk, the status says to free some space there, and names `trust-disk` only once none has. The follower's log names the cause too.
The leader could take a snapshot and trim its log without an entry. But Ratis trims only closed segments, which an erasure closes with an entry, and the shard would then take links while one disk alone has those that the follower missed.

**Test.** `CatchUpRoomTest.aFollowerWithoutRoomWaitsForSomeWhileTheThirdIsDown` shows the wait, and `theGroupHasALeaderForReadsMeanwhile` is expected to fail. `RecoveryWarningsTest.aShardWhoseSurvivorHasAFullDiskNeedsRoomAndNoTrust` tests the advice.
