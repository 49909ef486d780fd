# A jump of the clock made watches pass over a name that had not expired

**Found by:** an independent test of alerts.

**How it showed:** The clock was two days ahead for 8 s. A link with a name that was to expire the next day was saved meanwhile, and never raised an alert.

**Cause:** Both kinds of watch judged expiries by a time that was in doubt, and then counted the link as checked.

**Fix:** Names expire by the last time that is not in doubt. An alert is still dated by the cluster's time. See [the design](../jumps-are-no-age.md).

**Test:** `aTimeThatIsInDoubtExpiresNoName` in `WatchEvaluatorTest` and `LinkWatchEvaluatorTest`.
