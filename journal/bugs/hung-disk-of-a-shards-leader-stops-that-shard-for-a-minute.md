# A shard's leader whose disk hung kept the lead for a minute

**Found by:** an independent test of sick machines.

**How it showed:** The node was marked slow within 10 s, but its shard took no batch for 70 s.

**Cause:** A node syncs new metadata on its main loop before it acts on it. So the news that it was slow blocked the loop that would have handed over.

**Fix:** The node [withdraws from the cluster](../sick-nodes.md), which needs neither its disk nor its main loop.

**Test:** `SickNodeIT` and `HealthWatchdogTest`.

**Cost:** The shard waits for about 10 s.
