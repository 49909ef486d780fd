# An upgrade from 0.1 or 0.2 stayed at the first feature level

**Found by** an independent test of upgrades.

**How it showed.** After the steps of the guide, which needs no `upgrade finalize`, the cluster was at level 1. Every fix that needs level 2 stayed off.

**Cause.** Metadata without a level reads as the first, and nothing raised it.

**Fix.** The migration's first round raises the level to the release's newest. All nodes take that upgrade together.

**Test.** `UpgradedJobsTest.theUpgradeNeedsNoFinalizing`.

**Cost.** Such a cluster cannot go on to 0.3.0.
