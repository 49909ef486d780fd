# One sensor token filled the disks, and stopped all other senders

**Found by** independent tests of limits.

**How it showed.** With the defaults, a token sent new names as fast as it could to a node with 300 MiB. After 40 s, another token's single links got `disk_full`. A quota of aging did not prevent it.

**Cause.** A token had no share of the disks. Aging named it only after a count, and the batches that already waited at a shard were still taken.

**Fix.** The leaders report what they take from each token, and a token is refused once it has had [its share of the last room](../last-room.md). Its waiting batches are refused too. It begins when the upgrade is finalized.

**Test.** `DiskRoomTest.aFloodGetsHalfOfTheLastRoomAndTheOtherTokensGoOn`, and `ShardLeaderTest.aTokenThatIsRefusedLosesItsWaitingBatchesToo`.
