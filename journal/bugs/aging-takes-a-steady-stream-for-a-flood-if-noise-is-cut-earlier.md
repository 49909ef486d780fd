# Aging takes a steady stream for a flood, if a regular cut thins the older links (open)

**Found by:** an independent test of the fixes for deletion.

**How it showed:** Four fifths of the links were lookups, which a cut dropped after a week. Aging warned of a flood, and never cut.

**Cause:** [The test for a flood](flood-makes-aging-delete-all-real-history.md) takes the surviving old links for all that had arrived.

**Fix:** None yet. We scaled the usual rate by how far the old links' positions were spread, and undid that, because it
[let a flood delete the history](flood-after-a-cut-of-noise-makes-aging-delete-all-history.md). A refusal can be undone, and a deletion cannot. The young and the old links would have to be counted alike.

**Test:** `MinimumAgeTest.aStreamThatARegularCutThinsAfterAWeekIsNoFlood`, which is expected to fail.
