# While a member was away, aging made one cut and no more

- **Found by:** an independent test of deletion
- **How it showed:** One node of four was killed. After the first cut the store grew eighteenfold, with no second cut and no
  warning.
- **Cause:** Aging waited until its last cut was `purged`, which waits for every member.
- **Fix:** It [waits only for the nodes that are up](aging-halves-the-history-after-a-flood-is-cut.md), and warns after a minute
  of that.
- **Test:** `PolicyUpdaterTest.theDisksCountOnceTheNodesThatAreUpHavePurgedAndMeasuredAgain` and
  `PolicyRunnerTest.agingGoesOnAfterASmallCutThatAnAbsentMemberHasYetToPurge`.
