# A new listing of a hub's neighbours waits for as long as others page (open)

**Found by:** an independent test of the fixes.

**How it showed:** Eight clients read 50 rows every 2 s, and the ninth had no row after 45 s. Version 0.2.0 starved the eleventh.

**Cause:** [The order of seniority](neighbors-of-a-hub-never-come-when-18-ask.md) also protected finished counts, for as long as their listings went on.

**Fix:** In part. A count is protected only until it has given its first page, so the ninth and the tenth are served. The eleventh still waits, because an older
listing that has to count again keeps its seniority. Seniority should go by when a listing last had rows, which the cursor could carry.

**Test:** `ExpiringCacheTest.aNewcomerDisplacesASeniorValueOnlyIfThatIsNotNeeded`, and `TightBudgetTest.aNewListingOfAHubGetsRowsWhileManyOlderOnesGoOnPaging`, which is expected to fail.
