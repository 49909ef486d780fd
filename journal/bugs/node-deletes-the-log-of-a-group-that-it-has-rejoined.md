# A node deletes the log of a group that it has just joined again

**Found by** a long run of faults during moves, on five nodes.

**How it showed.** A drain was called off 0.7 s after it began. Then one node was lost and another restarted, which five nodes should survive. No controller was elected for the 75 s that the run waited.

**Cause.** The drained node had queued the deletion of its log behind other work. The log was still open when the leader added the node again, so it became a member at once, and was deleted two seconds later.
Its vote then counted as a wiped disk's, and with the loss and the restart too few were left. The same could take a shard's third copy of acknowledged entries.

**Fix.** A node that is no holder of a group is given it only once its heartbeat shows no replica of it. A node reports the controller's replica until it is deleted, as it already did a shard's.

**Test.** `ReplicaReconcilerTest.aNodeJoinsAGroupAgainOnlyOnceItHasDeletedItsOldLog`.
