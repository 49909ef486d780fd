# A cut passed a watch on groups after 2.5 s

**Found by:** a review of the known limits.

**How it showed:** Under load, the last check before a cut or a mute did not end in time. The job went ahead, and only the audit log said that an alert might be lost.

**Cause:** The wait had a fixed limit, so that no such watch could hold up a cut.

**Fix:** The job waits for as long as the watch's ring runs and is at most 20 s behind. The status then names the watch, and `--abandon-alerts` ends the wait. The price is that a slow listing of large groups can freeze the rings several times. A ring that has stopped, a view that is not ready and a refresh are still passed, since nothing would rebuild a forest for these watches.

**Test:** `WatchedViewsTest.aCutWaitsForAWatchOnGroupsUntilItsAlertsAreAbandoned`.
