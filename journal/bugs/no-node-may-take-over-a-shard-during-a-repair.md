# During a repair, a slow or stopping node could hand its shards to nobody

**Found by:** an independent check of clients' requests against the promises, by reading.

**How it showed:** While one of four nodes was drained, another was told to stop. It logged that it had handed over its work, and its shard elected a leader only after the exit.
Reads also tried a silent replica as early as a running one.

**Cause:** The controller told the nodes only who had all replicas complete. In a repair, each node may be taking on a new one.

**Fix:** From the second feature level on, a heartbeat's reply also names the running nodes that are catching up, each with its complete replicas (`Readiness`).
Leaders and readers of a shard are chosen by that shard's replica, and a running node is asked before a silent one.

**Test:** `HeartbeatsTest.aNodeThatTakesOnAReplicaIsFitToLeadItsOtherShards` and `aReplicaThatIsBehindIsAskedBeforeASilentOne`.

**Cost:** While a node catches up, each reply grows by a byte or two for each of its complete replicas.
