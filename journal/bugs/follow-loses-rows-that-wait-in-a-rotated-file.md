# `send --follow` lost the rows that waited after a stray quote in a rotated file

**Superseded:** [a table's layout is now stated](../tables.md), and that entry names the present tests.

**Found by:** an independent test of the fixes to `send --follow`. No release had this bug.

**How it showed:** With `--skip-errors`, a stray quote came in a CSV log's first 4 KiB, and logrotate compressed the log. The command was restarted within a minute.
It never sent 2,000 of 2,300 rows, and said nothing.

**Cause:** A [fix for late cells](follow-reads-a-late-cell-as-rows.md) let such rows wait for a minute after the rotation. The state then had the short head of the file's last batch as its place,
and the file's full head among those that were passed. So `FollowedLog.findLeft` took the compressed file for another one, which had been sent.

**Fix:** The wait is undone, and the rows are sent at the rotation.

**Test:** `MissedFilesTest.rowsAfterAnEarlyStrayQuoteAreSentThoughARestartFindsTheirFileCompressed`.

**Cost:** The bug of the late cells is open again.
