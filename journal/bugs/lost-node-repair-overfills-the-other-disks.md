# One node dies, and the repair fills the other nodes' disks until they stop too

[One ledger on each node](../disk-ledger.md) has since replaced part of this fix.

**Found by** an independent test of recovery.

**How it showed.** Four nodes had disks at 78%, and one died. Each survivor was given a fourth replica, and copied it until the disk had no byte left.

**Cause.** Only new batches were held against a disk's room, and only against the room at the last measurement. Nothing counted what the cluster had already decided to write.

**Fix.** `controller.state.DiskRoom` keeps one account for each node: its free bytes, less what its replicas of shards and partitions still lack, less the forest
of the links that are acknowledged and not yet in the directory. A replica is placed only where it fits with the disk's margin to spare. Otherwise it waits, and the status says so.
A cut then lays its forest out as the serving one is, since each node has reserved room only for its own share.
Shards' leaders get the rest as credit (`DiskCredit`), in bytes and in links.

On each node, `shard.LocalDiskRoom` holds back the filling of gaps and the index when only half the margin is left. That covers a node that returns with a smaller disk, and
makes the index respect `disk-limit`. A replica that waits for room still purges, so a cut ends the wait.

**That left too little.** A repair could stop exactly where a disk counts as full: four nodes at 61% went to 90%, and links were refused. So a third copy must now leave a node's replicas room to grow by a quarter, which is a week of a store that keeps four.
A limit on the disk's fill was the rival. It would stop every repair on a large disk that other programs have filled to 80%, however small the replica.
Three tests had called a replica fitting that left next to nothing beyond the margin. They now have disks with room, and the old case must wait.

**Test.** `DiskRoomTest`, `LocalDiskRoomTest`, and `DirectoryReconcilerTest.neitherARepairNorACutGivesALostNodesShareToADiskWithoutRoom`.

**Cost.** A shard stays at two replicas while no disk has room for a third. Heartbeats and progress reports have new fields.
