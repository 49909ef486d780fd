# A backup with many watches of 0.3.0 could not be restored

**Found by:** an independent test of the fixes to watches.

**How it showed:** Watches of 960,000 names that 0.3.0 ran with 1g did not all come back on nodes of that size.

**Cause:** The new share of the heap for watches also applied to a restore.

**Fix:** During a restore's last step, an admin's watches are not held to that share. The other limits apply.

**Test:** `WatchRoomTest.aRestoreSetsWatchesBeyondTheirShareOfMemory`.

**Cost:** As in 0.3.0, a restore onto smaller nodes can leave them short of memory.
