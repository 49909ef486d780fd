# A watched view that gives way to links stops aging and ingest

**Found by:** an independent test of the fixes to watches.

**How it showed:** Links filled the disk, and a broad watched view failed before aging's threshold. Aging's cut waited for it, and batches got 429. `view show` advised a cut or deleting the view, and neither could work.

**Cause:** A cut waits for the watches of a failed view, and the view needs the room that only the cut makes.

**Fix:** Only the advice: a failed view's reason now says what works while it has watches. The wait is still open.

**Test:** `WatchedViewsTest.aCutMakesRoomThoughAWatchedViewNoLongerFits` is expected to fail.

**Cost:** None.

**What remains:** Three ways were weighed, and none was built. Letting the cut pass loses alerts with nobody's decision. Counting the view towards the threshold lets a hunter make aging delete links. The most promising is to check the watch in the main forest: names that are not connected there should not be connected in a view either, and owe no alert.
