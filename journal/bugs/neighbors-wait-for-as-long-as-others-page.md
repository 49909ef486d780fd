# A new listing of a hub's neighbours waited for as long as others paged

**Found by:** an independent test of the fixes.

**How it showed:** Eight clients read 50 rows every 2 s, and the ninth had no row after 45 s. Version 0.2.0 starved the eleventh.

**Cause:** [The order of seniority](neighbors-of-a-hub-never-come-when-18-ask.md) went by the watermark. It protected finished counts, and an older listing that had to count again kept its place.

**Fix:** A count is protected only until it has given its first page. Seniority goes by when a listing began or last had rows, which its cursor carries.

**Test:** `ExpiringCacheTest.aNewcomerDisplacesASeniorValueOnlyIfThatIsNotNeeded` and `TightBudgetTest.aNewListingOfAHubGetsRowsWhileManyOlderOnesGoOnPaging`.

**Cost:** Cursors of neighbours and links from before the upgrade get 422.
