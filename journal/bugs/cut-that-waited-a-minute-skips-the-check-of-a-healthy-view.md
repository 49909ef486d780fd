# A cut that had waited a minute skipped the check of a healthy view

**Found by:** an independent test of watches.

**How it showed:** A cut waited over a minute for a search of stored links. It then went ahead without checking a view that had been ready throughout, and 1 to 3 of about 135 second alerts never came.

**Cause:** The minute that views were given began when the cut was ready, and ran out before any check was tried.

**Fix:** That time limit is gone. [The decision](../watched-views.md) has the alternatives.

**Test:** `WatchedViewsTest.aCutThatHasWaitedLongStillChecksAHealthyView`.

**Cost:** A watched view that cannot catch up holds up cuts until it does, or its watches are removed.
