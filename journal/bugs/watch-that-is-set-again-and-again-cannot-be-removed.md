# A watch that was set again and again could not be removed

**Found by:** an independent test of the fixes to watches.

**How it showed:** While its owner set a watch unchanged every 20 ms, most of an admin's removals got 503.

**Cause:** A removal gives up its turn while it is checked, and the next request overtook it.

**Fix:** A request that changes nothing waits for an earlier removal of its watch.

**Test:** `WatchCoordinatorTest.settingAWatchUnchangedDoesNotOvertakeItsRemoval`.

**Cost:** Such a request can wait a few seconds.

**What remains:** A real change can still overtake a removal. Those count towards a quota.
