# A hung disk of the active controller stopped all ingest

**Found by:** an independent test of sick machines.

**How it showed:** Every sync of that node blocked. It kept the lead, and no batch was acknowledged for 100 s, when the test ended.

**Cause:** A controller handed over only once the metadata called it slow, and it could not commit that without its disk.

**Fix:** A node with a call to its disk that is overdue [withdraws from the cluster](../sick-nodes.md). A first fix only had the controller hand over once the probe's sync had lasted 15 s, which left that node's shards waiting for over a minute.

**Test:** `SickNodeIT` and `HealthWatchdogTest`.

**Cost:** Ingest waits for about 12 s. Each read, write and sync adds one entry to a concurrent set, and removes it.
