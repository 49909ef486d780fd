# A search gives no names while a large index is being built (open)

**Found by:** an independent review of the fixes.

**How it showed:** With more unindexed links than a request can scan, a search answers with no names and `complete: false`. That is so after an upgrade, and after a long burst.

**Cause:** A search promises the first names, [without holes](search-skips-names-in-the-middle.md). Any link that has not been read may hold the lowest name.

**Fix:** None is possible within that promise: until every link has been read once, no name is known to be first. The answer says that it is incomplete, so it is not wrong.

**Test:** `TightBudgetTest.aSearchGivesSomeNamesWhileTheIndexIsFarBehind`, which is expected to fail.
