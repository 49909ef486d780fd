# Alerts filled every disk, and stopped two nodes of three

**Found by** an independent test of limits.

**How it showed.** On three disks of 256 MiB, watches raised 100,000 alerts each about names of 500 bytes. The folders grew to the last byte together, and two nodes stopped with "No space left on device".

**Cause.** The files of alerts reserved no room, and new alerts waited only for the controller's memory. Its log and its snapshots, with up to 32 MiB of alerts each, cannot wait for room.

**Fix.** Each file reserves its room in the ledger, as the index does, so it also keeps within `disk-limit`. New alerts wait while most of the controller's members have less free space than three times the alerts in memory.
Entries that raise no alert go on, so that a cut on a full disk is not held up by a watch that has nothing to say.

**Not fixed.** The controller's snapshots still reserve nothing. One member whose disk is far fuller than the others' can run out of room for one, since it is not allowed to stop everybody's alerts.

**Test.** `WatchCoordinatorTest.alertsWaitForRoomOnTheDisksAndOtherRecordsDoNot`, and `AlertBlockFilesTest.aBlockIsWrittenOnlyOnceTheDiskHasRoom`.
