# A ninth listing of a hub's neighbours waited for as long as eight others paged

**Found by:** an independent test of the fixes.

**How it showed:** Eight clients read 50 rows every 2 s, and the ninth had no row after 45 s.

**Cause:** [The order of seniority](neighbors-of-a-hub-never-come-when-18-ask.md) also protected finished counts, for as long as their listings went on.

**Fix:** A count is protected only until it has given its first page. After that it is the first to make room.

**Test:** `ExpiringCacheTest.aNewcomerDisplacesASeniorValueOnlyIfThatIsNotNeeded`.
