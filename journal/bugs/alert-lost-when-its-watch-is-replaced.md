# A match just before its watch was replaced never alerted

**Found by:** an independent test of alerts.

**How it showed:** A link named a watched indicator and was acknowledged. The feed was then replaced by one without that name, before the next check.
No alert ever came, in 10 tries of 10. Removing a target or the watch did the same.

**Cause:** The controller changed the lists at once, and threw away what a running check had found.

**Fix:** A change that takes anything away waits until the old lists have been checked up to the watermark at which it arrived (`WatchChangeBarrier`).
A change that only adds does not wait. A long list may have no check at one watermark, so `WatchMatcher` keeps, for each name, the watermark
up to which it is proven not to match.

We weighed storing the old lists and checking them later, so that no request waits. But the forest answers only about the present. A later
check cannot tell whether a change of targets had ended a match, and so would lose or repeat alerts.

**Test:** `WatchChangeBarrierTest`. The simulation's watches now change too.

**Cost:** Shortening or removing a watch takes one check, usually a few tenths of a second. It gets 503 while the ring gives no fresh answers.
