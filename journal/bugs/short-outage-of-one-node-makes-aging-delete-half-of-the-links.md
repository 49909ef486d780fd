# A short outage of one node made aging delete half of the links

**Found by:** an independent test of the operator's tools.

**How it showed:** Four disks were 69% full, and one node was away for a minute. The repair filled the others to 90%, and aging cut 396,000 links to 198,030.

**Cause:** Aging took the replicas that stand in for an absent member for lasting fill.

**Fix:** While a member is down, and for six hours after that, a node's fill is scaled down to its even share of the shards' replicas. Keeping repairs below the threshold was the alternative, but it leaves shards with two replicas, and the next links would cross the threshold anyway.

**Test:** `FreedSpaceTest`.

**What remains:** A disk that is full still sets off aging, or a node that is lost for good would stop ingest. A new active controller does not know of an absence that has ended.
