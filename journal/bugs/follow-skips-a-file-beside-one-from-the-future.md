# `send --follow` skipped a missed file if a neighbour's time lay in the future

**Superseded:** [a followed file is now known by its hash](../following.md), and that entry names the present tests.

**Found by:** an independent test of the fixes to `send --follow`, which had caused it.

**How it showed:** Three of four lines were sent, and nothing was said.

**Cause:** While no file had the log's name, the bound on unseen files moved to the latest time of any file in the folder.

**Fix:** Only rotations move it, and never past the present.

**Test:** `MissedFilesTest.neighbourFromTheFutureHidesNoFile`.
