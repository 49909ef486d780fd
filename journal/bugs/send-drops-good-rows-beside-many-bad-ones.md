# `send` dropped readable links that shared a batch with over 50,000 unreadable rows

**Found by:** an independent test of the senders.

**How it showed:** 1,275 good rows before a spreadsheet's empty ones were counted as unreadable, and the exit code
was 0.

**Cause:** Every `invalid_link` was taken to mean that nothing in the batch was readable.

**Fix:** A batch has at most 40,000 records, and is passed over only if the node says that none is readable.

**Test:** `SplitterTest.noExcerptHasSoManyRecordsThatItsBadOnesCouldRefuseItsGoodOnes`.
