# `send --follow` did not send the rows after a stray quote in a rotated file, even with `--skip-errors`

**Found by:** an independent test of the fixes to `send --follow`, which had caused it.

**How it showed:** It warned at the rotation, but a restart with that option did not send them.

**Cause:** Only the current file gave up on an open quote.

**Fix:** Rotated files do too, and the warning names the remedy. Without the option the rows are still reported and not sent, since a file
that a copy or a late writer has left amid a cell looks the same.

**Test:** `MissedFilesTest.skippingErrorsSendsTheRowsThatAStrayQuoteHeldInARotatedFile`. `LogReaderTest.rowsAfterAStrayQuoteAreSentAtARotation` is expected to fail.
