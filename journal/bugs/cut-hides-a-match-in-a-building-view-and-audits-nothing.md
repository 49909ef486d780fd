# A cut hid a match in a view that was being built

**Found by:** an independent test of watches. The lost alert was a known limit, and the missing audit entry was new.

**How it showed:** A watched view took over a minute to build. Meanwhile a link joined a name to its target, and a cut dropped that link. There was neither an alert nor an audit entry.

**Cause:** A view without a serving generation was left out of the views that a job changes, so its watches were never considered. A lost view was also rebuilt for a later `now`, which could end a match in the same way.

**Fix:** The job waits until the view is built and its watches are checked, and the status names them. A watched view is not paused for a cut, and is rebuilt for its old `now` before it is refreshed. [The decision](../watched-views.md) has the alternatives.

**Test:** `WatchedViewsTest.aCutWaitsForTheFirstBuildAndTheStatusSaysSo` and `aLostViewIsCheckedAtItsOldTimeBeforeItIsRefreshed`. The simulation no longer excuses any alert in a view.

**Cost:** Such a cut can wait for two builds of the view: one for the present, and one for after the cut.
