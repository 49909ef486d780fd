# After an upgrade from 0.1, a cut filled the disks

[One ledger on each node](../disk-ledger.md) has since replaced part of this fix.

**Found by** an independent test of the operator's tools.

**How it showed.** Three nodes of 0.1 had disks of 400 MB, 60% full. After the upgrade the forest did not fit, and the status said that answers would be back by themselves.
A cut of a tenth filled all disks within 12 s. Two nodes stopped, and stopped again at each start.

**Cause.** A cut's forest may grow without limit, because a reserve is kept for it. That reserve is measured by the serving forest on disk, which here was only a part of the whole.

**Fix.** `controller.state.ForestRoom` tells when the serving ring is full and no replica of some partition has room. The status then says so.
In that state a job fails, with nothing changed, once its forest has sealed a stage and a disk has less than its margin left. [Its replicas stop there by themselves](cut-on-a-short-reserve-fills-the-disks.md). The guide names the room that the upgrade needs.

**Test.** `JobSchedulerTest.aCutFailsBeforeItFillsDisksThatTheServingForestDoesNotFit`. On real nodes the cut of a tenth now fails, and no node stops. With so little room one of nine tenths can fail too.
