# A tagging that was ordered again ran without one that had failed twice

**Found by:** an independent test of the fixes for deletion.

**How it showed:** One tagging read the tag of another, which failed twice on a full disk. Ordered again, the first matched nothing, and a cut then dropped the incident's 600,000 links.

**Cause:** A repeat was checked only against the failed taggings with lower numbers, and the second failure had a higher one.

**Fix:** A repeat is checked against all failed taggings, except later ones that need its own tag.

**Test:** `TaggingFailuresTest.norIfThatOneHasFailedAgainMeanwhile`.
