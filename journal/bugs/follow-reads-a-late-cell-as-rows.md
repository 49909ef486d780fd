# With `--skip-errors`, `send --follow` read a late writer's cell as rows

**Found by:** an independent test of the fixes to `send --follow`.

**How it showed:** A writer added a cell of several lines to a rotated file, in two writes a second apart. One of its lines became a link.

**Cause:** With that option, `LogReader` gave up on an open quote as soon as a rotated file had no unread bytes.

**Fix:** It gives up once the file has been quiet for a minute, or can grow no more, or is closed.

**Still open:** A writer may pause for longer. Until it goes on, its file has the same bytes as one with a stray quote, whose rows
[must be sent](follow-drops-the-rows-after-a-stray-quote.md) at some time. So no wait is right for both.

**Test:** `MissedFilesTest.skippingErrorsWaitsForTheRestOfALateWritersCell`, `rowsAfterAStrayQuoteAreSentOnceTheirFileCanGrowNoMore` and `rowsAfterAStrayQuoteAreSentWhenTheirFileIsClosed`.
`skippingErrorsWaitsHoweverLongTheWriterPauses` is expected to fail.

**Cost:** The rows after a stray quote come up to a minute later. They are lost if the command is stopped within that minute, and the file is deleted before its next start.
