# A feed's domain whose label begins with an underscore was left out

**Found by:** a review of the known issues.

**How it showed:** `_x.bad.example` was counted as no domain, so no watch saw questions for it.

**Cause:** It was checked by the rules for a host's name.

**Fix:** An underscore counts as a letter.

**Test:** `FeedTest.aLabelMayBeginWithAnUnderscore`.
