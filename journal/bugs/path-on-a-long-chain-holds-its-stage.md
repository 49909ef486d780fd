# A path on a very long chain holds its stage for seconds (open)

**Found by:** [the benchmark of paths](../shape.md#what-the-benchmark-found).

**How it showed:** With five million blocks that came scattered and were joined from one end, one `path` held its stage for up to 2.9 s. Links wait meanwhile, and no answer is wrong.

**Cause:** In such a chain, splitting at a join takes off one link at a time. The reader then follows neighbours along the whole chain, whatever the limit, on the loop that links pass through.

**Fix:** None. Splitting mended the other shapes. To give way here, the walk would have to outlast joins that change the neighbours.

**Test:** `ForestTest.theFirstLinkOfALongChainIsFoundWithoutWalkingAllOfIt` counts the steps, and is expected to fail.
