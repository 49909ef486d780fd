# Jobs wait for the watches in views

**Decision:** A job or a change that could end a match waits for a view's watches as it does for the main forest's, with no time limit.
**Status:** It stands. **Evidence:** reasoned, and four lost alerts on real processes.
**Repeat it:** `bin/simulate 9000001 9000060`, and `WatchedViewsTest`.

Version 0.3.0 gave a view a minute, so that no view could hold up a cut. Alerts were then lost with no fault at all, in three of four cases without an audit entry.

| Option | Why not |
|---|---|
| Keep the minute, and audit every case | An audit entry does not say which intrusion was missed. |
| Keep the graph from before the cut, and check it later | It needs the dropped links, so it delays the purge as long, and takes a third forest's room. |
| Free every name that has alerted when a view is late | No alert is lost, but all standing matches alert again after each cut. |
| A time limit for hunters' watches alone | A hunter's missed alert is a missed intrusion too, and it would be lost with no fault and nobody's decision. |
| Wait, except on full disks | That is when links are most surely deleted. A person should choose between ingest and alerts. |

A failed view is [built again for its watches](bugs/watches-in-a-failed-view-lose-their-alerts.md), and awaited too. One wait would gain nothing, and is left out: the next generation only tells which of the names that have alerted still match, so it is not awaited while none has.

A view that gives no answers is not awaited either if [the main forest shows that no alert is due](bugs/watched-view-that-gave-way-to-links-stops-aging-and-ingest.md).

The rings are not frozen while a view is being built, so no question waits for it.

**Cost:** A watched view that is slow, or has no room on disk, holds up cuts, aging's too. A hunter can own one. The status names the view and its watches, and an analyst or admin can remove them with `--abandon-alerts`.
