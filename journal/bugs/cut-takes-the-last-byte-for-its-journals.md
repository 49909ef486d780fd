# A cut takes a disk's last byte for its journals

**Found by** an independent test of full disks.

**How it showed.** Another file left 60 MB free on a node with default stages. The cut that the status advised filled the disk, and the node stopped. Once there was room, the cut finished with the right count.

**Cause.** By reading, only the directory's files of a job's forest stop at the margin. The journals of its ring do not, and a job fails for lack of room only after it has sealed a stage.

**Fix.** A job's journals and exports reserve from [the node's ledger](../disk-ledger.md), and the job fails at the first refusal.

**Test.** `SmallDiskIT.aCutWithoutRoomFailsAndFitsOnceTheRoomThatItNamedIsFree`.
