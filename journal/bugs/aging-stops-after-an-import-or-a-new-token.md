# Aging stopped after an import or a new token, and missed a flood that came first

**Found by:** an independent test of the fixes to aging.

**How it showed:** An import of a seventh of the store made aging refuse for good, since its token was below the cap. So did a token that replaced another in a cluster that fills within days. A flood of 4,000 links that came before 4,000 real ones cost those 2,000.

**Cause:** A flood stayed a flood for ever, a stretch of under a day never kept the pace, and the first stretch was the measure of all others.

**Fix:** [Three further rules](../floods-spare-others.md#no-rule-ends-both-the-losses-and-the-stops).

**Test:** `AgingPlannerTest.aFloodThatCameFirstCostsOthersNothing`, and the three tests after it.
