# An edge list with weights was dated 1970 with no warning

**Found by:** an independent test of the clients.

**How it showed:** `u v 0.5` was saved with a time in 1970, so the next cut by age would drop it. The same row as CSV got a warning.

**Cause:** Only CSV had that check.

**Fix:** An edge list gets the same warning. Its third column is still a time, as documented.

**Test:** `TextFormatsTest.anEdgeListWithWeightsForTimesGetsAWarning`.
