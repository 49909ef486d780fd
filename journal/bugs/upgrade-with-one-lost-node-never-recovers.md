# A machine that is lost in the upgrade from 0.1 leaves shards down, and the status says to wait

**Found by** an independent test of the operator's tools.

**How it showed.** Four nodes of five came back from the upgrade's stop. Three shards never got a leader, and the status said that all would mend itself. The guide's remedy freed one.

**Cause.** A recovery epoch needs the shard's last acknowledged entry, which 0.1 did not record. The status named no shard that had only one member down.

**Fix.** [The status](status-is-silent-about-what-stands-still.md) names each such shard, and the nodes on which to set `trust-disk`. The guide has the steps.
The cluster does not go on by itself, because it cannot do so safely. Positions are no floor: a deposed leader's log can be as long, and hold other links.

**Test.** `RecoveryWarningsTest.aShardWithoutALeaderIsNamedAndNothingIsSaidToMendItself`.

**Superseded** in 0.3 by [the one-time migration](../migration.md), which says what holds now.
