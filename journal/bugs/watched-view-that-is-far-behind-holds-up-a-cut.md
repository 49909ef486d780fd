# A watched view that was far behind held up cuts and its own refresh

**Found by:** an independent test of watches, by reading.

**How it showed:** In a unit test, a view's ring never caught up, and a cut waited without end.

**Cause:** A view that is far behind is built again. But that build was for the cut or for a later `now`, so the watches still had to be checked in the slow ring first.

**Fix:** Such a view is first built again with the same links, and its watches are checked there.

**Test:** `WatchedViewsTest.aViewThatNeverCatchesUpIsCheckedInItsReplacement`.

**Cost:** One more build of that view.
