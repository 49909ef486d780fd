# The text of a long CSV cell, or of one in which its writer paused, became links

**Superseded:** [a table's layout is now stated](../tables.md), and that entry names the present tests.

**Found by:** the project's own record, and a review of `send --follow`.

**How it showed:** A cell of 5,000 lines gave 5,000 links. So did the lines of a cell that was open for a minute, or when its file was rotated.

**Cause:** Whenever the wait for the next quote ended, the quote was taken for a stray one.

**Fix:** Only the next quote, or the end of a body or a file that is not followed, shows that a quote is stray. Until then the lines after it
are not sent, and those before it need not wait. Past the limit, a node calls the lines unreadable, and `send` stops and names the line.
A follower reports the lines that wait at a rotation, and still sends them if the cell is ended late.

**Test:** `NoWrongLinksTest.textOfAVeryLongCellIsNoRow`, `SplitterTest.quoteThatStaysOpenTooLongStopsTheInputBeforeItsLine` and
`LogReaderTest.cellThatALateWriterEndsAfterARotationIsNotCut`. Two tests asked for the old guess, and changed: `strayQuoteCostsOnlyItsRow` now has
4,096 rows after its quote, and `rowsAfterAStrayQuoteAreSentAtTheNextQuoteOrReportedAtARotation` expects the report.

**Cost:** A stray quote in a file that has no other quotes stops `send` until it is removed, or `--skip-errors` is given.
