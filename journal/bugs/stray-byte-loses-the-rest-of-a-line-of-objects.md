# One stray byte between JSON objects on one line lost all the objects after it

**Found by:** a review of the fixes to the senders.

**How it showed:** Objects back to back, with one byte or a comma between two of them, gave only the links before it,
and "1 unreadable".

**Cause:** Outside an array, the reader recovered only at the next line.

**Fix:** After a whole object, it recovers at the line's next brace, unless a quote comes first: that brace may be inside
a broken record, and would give a link that nobody wrote. The fault then says that the rest of the line is skipped.
`send` ends such bytes with a line feed, as they might begin a batch.

**Test:** `JsonLinksFormatTest.strayBytesBetweenObjectsOnOneLineCostNoOther` and the one after it;
`SplitterTest.strayBytesBetweenObjectsCostNoOtherWhereverABatchEnds`.
