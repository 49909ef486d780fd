# A small zone took a replica of every shard, and its node died at every start

**Found by:** an independent test of the limits on memory.

**How it showed:** Nine nodes in zones of four, four and one grew to 36 shards. The lone node ran out of direct memory.

**Cause:** The limit on shards went by the average for each node, and placement by zones had none.

**Fix:** The limit on a growth now counts the zones, and is 20 in that cluster. Every placement also keeps to [the limit for one node](draining-a-cluster-with-many-shards-kills-the-rest-for-good.md), which comes before the spread over zones.

**Test:** `ReplicaLimitTest.theSmallestOfThreeZonesLimitsAGrowth`, `zonesThatAreNamedLaterFillTheSmallestOnlyToTheLimit` and `soDoesAFounding`.

**Cost:** Shards for which a zone has no room are not spread, and the status names them.
