# A hunter's view made aging delete half of all links

**Found by:** an independent check of clients' requests against the promises.

**How it showed:** Disks were 62% full, aging's threshold was 70%, and nothing was being sent. A hunter created a broad view, the disks rose to 78%, and aging deleted 350,000 of 700,000 links.

**Cause:** The fill that aging goes by included the forests and spill files of views. So links, which cannot be replaced, gave way to a view, which can.

**Fix:** Each node reports what its views take, and aging leaves that out. A disk that is full only through views is no reason for aging either: the largest view fails after ten seconds, also if it has stopped writing.
Keeping views below aging's threshold was the alternative. But a disk under aging reaches that threshold in every cycle, so every view would fail.

**Test:** `ViewJobsTest.theRoomOfViewsIsNoReasonForAging` and `aViewThatWritesNothingFailsOnlyIfItIsWhatFillsADisk`, and `DataFolderTest.theFilesOfViewsAreMeasuredApartAndAnOlderControllerIsNotTold`.

**Cost:** Views must fit above the threshold, or the largest fails. The heartbeat has two new fields, so the fix takes effect when an upgrade has been finalized.

**A second way:** A batch that was too large for the free room counted as a full disk, whatever had taken that room. It now counts only if it [would not fit](small-view-keeps-aging-from-making-room-for-a-batch.md) without the views either. Otherwise it stays refused, and the status says that deleting a view may be enough. No view is failed for it, since one sensor could then end every view. `ViewJobsTest.aBatchThatOnlyViewsLeaveNoRoomForIsNoReasonForAging` tests it.
