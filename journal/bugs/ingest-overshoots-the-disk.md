# Large batches run past `disk_full`, and fill a small disk

**Found by** an independent test of recovery.

**How it showed.** Nine senders posted batches of 15 MB to nodes with disks of 500 MiB. The folders reached 113% of `disk-limit`, and on real disks all nodes stopped.

**Cause.** Leaders heard of a full disk about a second late, and their credit counted links but not bytes.

**Fix.** Each leader reports its stored bytes, and each heartbeat says how much of that the disk's measurement had seen. [The controller](lost-node-repair-overfills-the-other-disks.md)
counts the difference, and grants what is left as credit in bytes. A leader takes a batch only if the whole of it fits (`shard.write.DiskAllowance`).

**Test.** `DiskRoomTest.bytesThatALeaderHasStoredCountBeforeAnyDiskIsMeasuredAgain`, and `ShardLeaderTest.aBatchThatCanNeverFitIsRefusedAndASmallerOneGoesOn`.

**Cost.** Ingest slows as a disk nears its limit. Credit fades while a shard is idle, so a large batch may then wait for one more round of the controller.
