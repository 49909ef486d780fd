# `send --follow`, restarted between two archivings, lost the second file

**Found by:** an independent test of [an earlier fix](follow-loses-a-rotation-made-while-it-waits-for-archiving.md).

**How it showed:** Two renamed files waited beside the log. The command was restarted after the first had been archived. It never sent the second, and said nothing.

**Cause:** Every file that lay beside the log at a start was taken for one that nothing would ever archive.

**Fix:** A start passes over such a file only if it is older than the saved place, or has been sent whole. Any other is awaited until the archive has its content.

**Test:** `UnusualRotationsTest.aRestartBetweenTwoArchivingsLosesNothing`, and `aRestartAwaitsNoOriginalThatIsArchivedOrOlderThanTheFirstStart` for the files that must not stall it.

**Cost:** A restart can wait up to ten minutes for an archiver.
