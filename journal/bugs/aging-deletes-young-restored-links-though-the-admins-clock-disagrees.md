# Aging deleted young links that were restored into a cluster with a fast clock

**Found by:** an independent test of holds and aging.

**How it showed:** A backup was restored into a cluster that was 40 days ahead. Aging with a retention of 30 days dropped half of the links, which were under two hours old.

**Cause:** Aging ran on an unconfirmed time, because a constant error cancels out of an interval. It does not for links that another cluster has dated.

**Fix:** In a restored cluster, aging waits for a confirmation. It cannot be set from a clock that disagrees. See [the design](../jumps-are-no-age.md).

**Test:** `TimeGuardTest.agingOfRestoredLinksWaitsForTheDate`.
