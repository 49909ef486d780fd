# Aging with a keep above 0.91 let the disk fill, and then waited for ever

- **Found by:** an independent test of deletion
- **How it showed:** With a keep of 0.95 the disk filled, every batch got 429, and no warning named the policy.
- **Cause:** The next cut waited for 10% of new links, which is more than such a cut drops, and a full disk takes none.
- **Fix:** It waits for 10% or for half of what the last cut dropped, whichever is less. If a disk is full all the same, or if
  every link is spared, the status warns.
- **Test:** `PolicyRunnerTest.agingGoesOnAfterASmallCutThatAnAbsentMemberHasYetToPurge` and
  `aFullDiskThatNoNewLinksExplainIsWarnedOf`.
