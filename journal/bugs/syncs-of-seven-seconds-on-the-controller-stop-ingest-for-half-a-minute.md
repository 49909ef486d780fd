# Syncs of seven seconds on the controller stop ingest for half a minute

**Found by** an independent test of the fixes for sick machines.

**How it showed.** Every sync of the active controller took 7 s. All shards took links again after 37 and 40 s, and after 39 s in 0.3.0. With syncs that hang altogether it takes 12 s.

**Cause.** No call reaches the 8 s after which a node [withdraws](../sick-nodes.md). So the controller must commit, on its slow disk, that it is slow.

**Fix.** None yet. Adding up slow calls might do, but could also make a healthy node withdraw under load, so it needs measuring.

**Test.** `HealthWatchdogTest.aDiskWhoseEveryCallIsNearlyOverdueCostsItsNodeTheLeadership` is expected to fail.
