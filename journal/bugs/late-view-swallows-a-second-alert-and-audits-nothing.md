# A view that was late for a job swallowed a second alert

**Found by:** an independent test of watches.

**How it showed:** A tagging ended a match in a view whose next build took over a minute. A new link restored the match before that build ended, and the name never alerted again.

**Cause:** Without a next generation, the job was permitted as if it ended no match. So the name stayed marked as having alerted.

**Fix:** If any name has alerted, the job waits for the view's next generation, and checks those names in it. [The decision](../watched-views.md) has the alternatives.

**Test:** `WatchedViewsTest.aCutWaitsForALateViewSoThatAMatchWhichItEndsAlertsAgain`.

**Cost:** The job takes as long as the view's build.
