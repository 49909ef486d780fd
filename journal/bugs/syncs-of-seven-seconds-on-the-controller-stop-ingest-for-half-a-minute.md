# Syncs of seven seconds on the controller stop ingest for half a minute

**Found by** an independent test of the fixes for sick machines.

**How it showed.** Every sync of the active controller took 7 s. All shards took links again after 37 and 40 s, and after 39 s in 0.3.0. With syncs that hang altogether it takes 12 s.

**Cause.** No call reaches the 8 s after which a node [withdraws](../sick-nodes.md). So the controller must commit, on its slow disk, that it is slow.

**Fix.** If the last two probes of one byte took 2 s each, and the other nodes are well, the watchdog hands over the node's leaderships. The node would lose them anyway once it is marked as slow.
Slow calls are not added up, since a healthy disk under load has those too.
With syncs of 7 s, the lead moved after 16 s, and a sender was back at its speed. Without the fix, it saved four batches in 48 s, in both of two runs.

**Test.** `HealthWatchdogTest.aDiskWhoseEveryCallIsNearlyOverdueCostsItsNodeTheLeadership` and `disksThatAllCrawlMoveNoLeadership`.
