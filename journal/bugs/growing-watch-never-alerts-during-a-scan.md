# A watch that a feed kept lengthening raised no alert during a scan

**Found by:** an independent test of alerts.

**How it showed:** A script added a name twice a second, while each check took longer than that. A name that had always been in the list did not alert for 30 s.

**Cause:** Findings are indexes into a watch's lists, so every change voided all findings of the running check.

**Fix:** As it commits them, the active controller translates findings to the current lists, and drops only those whose name or target has gone
(`StoredWatch.adopt`). The log's records keep their meaning.

**Test:** `WatchEvaluatorTest.aWatchThatIsLengthenedDuringEveryPassStillAlerts`.
