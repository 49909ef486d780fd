# Reads that hung on one node stopped all fresh answers

**Found by:** an independent test of sick machines.

**How it showed:** No fresh answer came in 94 s. The status called the node up, and not slow.

**Cause:** The node's feed loop waited in a read, and the head waited for that window, since the node still answered pings. Nothing timed reads.

**Fix:** Every read is timed, and the probe reads its byte back from the disk. So the node is marked slow, and [withdraws from the cluster](../sick-nodes.md).

**Test:** `SickNodeIT` and `HealthWatchdogTest`.

**Cost:** One small read from the device each second. Answers were away for 5 s.
