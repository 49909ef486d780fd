# The watches in a failed view lost their alerts

**Found by:** a review of [the wait for watched views](../watched-views.md).

**How it showed:** A view failed for lack of memory or disk. Its watches raised no more alerts, and the next cut could delete the links of a match for good. To make the view again, one had to remove the watches.

**Cause:** A failed view was never built again, so nothing waited for it.

**Fix:** A failed view that has watches is built again, for the `now` that it had, every ten minutes and when another view is dropped. Jobs and changes wait for it as for any view that is not ready.

**Test:** `WatchedViewsTest.aCutWaitsUntilAFailedViewHasBeenBuiltAgainAndChecked` and `theAlertsOfAFailedViewCanBeAbandoned`. They replace a test that asserted the loss.

**Cost:** A watched view that can never fit holds up cuts, aging's too, until its watches are removed with `--abandon-alerts`, and costs a build every ten minutes. The status warns from the failure on.
