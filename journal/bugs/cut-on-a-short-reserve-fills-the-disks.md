# A cut filled disks whose reserve something else had used

[One ledger on each node](../disk-ledger.md) has since replaced part of this fix.

**Found by** an independent test of the operator's tools.

**How it showed.** Three disks of 500 MB were 40% used, and other files brought them to 80%. The status advised a cut. Within 9 s that cut had stopped all three nodes, and they stopped again at each start.

**Cause.** A job's forest grew without limit, trusting a reserve that was no longer there.

**Fix.** On a disk whose reserve is short, a job's forest stops growing at the margin, also in the middle of a merge (`directory.DirectoryServer`).
It asks the file system each time: a first try went by the last measurement, and a build that wrote 108 MB in 3 s outran it. Its stages retire to the other replicas.
If no running replica of a partition has room, the job fails and changes nothing (`controller.state.ForestRoom`). A disk that only the cluster has filled keeps its reserve, so its cuts go on as before.

**Test.** `JobSchedulerTest.aCutFailsIfNoReplicaHasRoomForItsForest`.

**Cost.** Such a cut fails although it might just have fitted in the margin. The rule goes by the file system, so a cut may still pass a `disk-limit` that was lowered.
