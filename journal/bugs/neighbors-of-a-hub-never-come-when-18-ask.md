# When 18 analysts listed a hub's neighbours, all got empty pages for ever

**Found by:** an independent test of answers.

**How it showed:** A resolver had 6.5 million links. Six listings ended in 14 s, and of 18 none had a row after 100 s.

**Cause:** A replica keeps eight large partial counts, and evicted the least recently used. With more listings, each was evicted just before its next request.

**Fix:** If all counts are in use, the replica keeps those with the lowest watermarks. All replicas agree on that order, so the oldest listing always ends.
A listing whose count was not kept waits out its page instead of counting again.

**Test:** `TightBudgetTest.listingsOfAHubThatOutnumberTheKeptCountsAllGetTheirTurn`.
