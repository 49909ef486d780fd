# After a restart, `send --follow` took a missed file for the copy of one that had only a header

**Superseded:** [a followed file is now known by its hash](../following.md), and that entry names the present tests.

**Found by:** an independent test of the fixes to the senders. One of those fixes had caused it.

**How it showed:** 100 lines that came late to that file were never sent, or a short file was sent twice.

**Cause:** A header fits the beginning of every later file, and a copy is closed at its end. A second race had the same
effect: a short file that grew and was compressed between a look and a listing seemed new.

**Fix:** A file that has given no record is sought only by its inode, or among compressed files, which cannot grow.
Every open file is looked at again after a listing, before the two are compared.

**Test:** `RotatedFilesTest.missedFileIsNotTakenForTheCopyOfOneThatHadOnlyItsHeader` and
`shortFileThatGrowsAndIsCompressedJustBeforeAListingIsSentOnce`.
