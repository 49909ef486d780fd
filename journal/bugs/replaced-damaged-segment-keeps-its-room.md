# A damaged segment kept its room after it had been replaced

**Found by** an independent test of storage, by reading.

**How it showed.** In a test, the file `*.damaged` stayed after its links were back.

**Cause.** Only the end of a purge deleted such files.

**Fix.** Each pass of the scrub does so too.

**Test.** `ReplicaMaintenanceTest.theScrubDeletesADamagedSegmentOnlyOnceItIsReplaced`.

**Cost.** None.
