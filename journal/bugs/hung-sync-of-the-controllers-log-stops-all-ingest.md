# A hung sync of only the controller's log stopped all ingest

**Found by:** an independent test of the first fix for hung disks.

**How it showed:** No batch was saved in 102 s, and the status said that the cluster was whole.

**Cause:** Only the sync of the probe's file was timed, and that one worked.

**Fix:** Every read, write and sync of a Raft log is timed, through the timers that Ratis starts for its metrics. A node with one that is overdue [withdraws from the cluster](../sick-nodes.md).

**Test:** `SickNodeIT`.

**Cost:** Ingest waits for up to 15 s.
