# Mappings within their limits took every node's heap

**Found by:** an independent test of the limits on memory.

**How it showed:** 64 mappings each had 120 patterns such as `^.{0,999}$`. After one record in each format, no node answered.

**Cause:** Each pattern had a limit, but their sum had none, and every compiled mapping was kept.

**Fix:** `LazyMapping` keeps a mapping for good only if its patterns are estimated at 256 KiB or less. Of the larger ones, it keeps those in use, and the latest 32 MiB or the latest two. One mapping's patterns may take 64 MiB, which is about 170 of the largest.
A limit low enough for all 64 to stay in memory would have refused mappings that clusters already have.

**Test:** `MappingTest.onlyTheRecentMappingsWithLargePatternsStayInMemory` and `thePatternsOfOneMappingHaveALimit`.

**Cost:** If more large mappings are in use than are kept, a batch may have to compile its mapping again.
