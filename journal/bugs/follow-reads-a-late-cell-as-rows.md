# With `--skip-errors`, `send --follow` reads a late writer's cell as rows (open)

**Found by:** an independent test of the fixes to `send --follow`.

**How it showed:** A writer added a cell of several lines to a rotated file, in two writes a second apart. One of its lines became a link.

**Cause:** With that option, `LogReader.readRotated` gives up on an open quote as soon as the file has no unread bytes.

**Still open:** Never giving up [leaves the rows after a stray quote unsent](follow-drops-the-rows-after-a-stray-quote.md). Until the writer goes on, both files have the same bytes,
so no wait is right for both. A wait of a minute was tried and undone, because it [lost rows at a restart](follow-loses-rows-that-wait-in-a-rotated-file.md).

**Test:** `MissedFilesTest.skippingErrorsWaitsForTheRestOfALateWritersCell` is expected to fail.
