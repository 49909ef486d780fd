# One accepted predicate blocked all questions about links for minutes

**Found by:** an independent test of access control.

**How it showed:** A viewer's `where` searched a text of 68,000 letters for one of 34,000. A minute later, every node
still refused plain questions for neighbours.

**Cause:** `contains` was weighed as linear, but was a naive search. And a scan gave up its loop, and looked at its
deadline, only between chunks of 4,096 links.

**Fix:** A text of over 64 bytes is searched for in linear time. A scan tries a predicate only on the rows that it
needs, and gives up the loop after 500,000 steps by the predicate's weight, also within a chunk.

**Test:** `Utf8SliceTest`, and `TightBudgetTest.aCostlyPredicateGivesUpTheLoopWithinAChunkAndLosesNoLink`.

**Cost:** A question with a costly predicate unpacks a chunk once for each turn.
