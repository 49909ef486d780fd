# A mute set off aging on a disk far below its threshold

**Found by** an independent test of the operator's tools.

**How it showed.** Three disks rested at 64%, under an aging policy with a threshold of 78%. A mute that matched nothing made them read 83% for a moment, and aging dropped half of all links. With default stages, a disk at 69% read 100%.

**Cause.** The reserve for a cut was twice the size of the largest generation's folder, which held the output of a running merge. So that file counted three times, though the reserve exists to hold it. A job repeats every merge of the forest, and aging acted on one measurement.

**Fix.** The reserve goes by the files that last, and merges and jobs take their room from it (`ForestSize`). A job that outgrows it still stops before the disk's last bytes.
Aging goes by the lowest fill of the last 3 s (`FreedSpace`), since a node can measure while a forest is being deleted.
The same disks now read at most 68% during a mute. That rest is truly in use, by the second ring's journals.
Two independent tests of this fix showed that it still set off aging near the threshold, also during the rebuild after an upgrade. So while a job builds a forest, aging acts only if a disk is full.

**Test.** `DataFolderTest.mergesAndJobsTakeTheirRoomFromTheReserve` and `aJobThatOutgrowsTheReserveStillLeavesTheLastBytes`, and `PolicyUpdaterTest.agingGoesByAFillOnlyOnceItHasLasted` and `theRoomThatAJobTakesCountsOnlyIfLinksAreRefused`.

**Cost.** Aging begins 3 s later. If jobs follow each other without a pause, it begins only at a full disk, so links are refused until its cut is done. A heartbeat has one more field (protocol 7).
