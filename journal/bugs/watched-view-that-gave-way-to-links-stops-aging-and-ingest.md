# A watched view that gives way to links stops aging and ingest

**Found by:** an independent test of the fixes to watches.

**How it showed:** Links filled the disk, and a broad watched view failed before aging's threshold. Aging's cut waited for it, and batches got 429. `view show` advised a cut or deleting the view, and neither could work.

**Cause:** A cut waits for the watches of a failed view, and the view needs the room that only the cut makes.

**Fix:** While a view gives no answers and nothing is muted, its watches are checked in the main forest, which has all of the view's links. The job goes ahead if that connects no name that has yet to alert, and if the job's own forest connects none that has alerted. A failed view's reason also says what works while it has watches.

**Test:** `WatchedViewsTest.aCutMakesRoomThoughAWatchedViewNoLongerFits`, and the two tests after it.

**Cost:** The rings are frozen once more for such a job.

**What remains:** If the main forest connects a watched name to a target, or a mute is in force, only the view can tell whether an alert is due. The cut then waits, and the status says what to do. `aCutMakesRoomThoughOnlyAViewThatNoLongerFitsKeepsTheNamesApart` is expected to fail. Every other way costs something that cannot be undone, or stops ingest just the same:

- Letting the cut pass loses alerts with nobody's decision.
- Counting the view towards aging's threshold lets a hunter make aging delete links.
- Keeping the view and refusing links stops ingest below the threshold, so aging never begins.
