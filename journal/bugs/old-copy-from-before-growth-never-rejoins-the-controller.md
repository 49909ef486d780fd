# A copy of the first node's disk from before the growth never rejoined the controller

**Found by** an independent test of [the guard against such disks](old-disk-from-before-growth-wipes-out-the-grown-cluster.md), before that was released.

**How it showed.** The first node stayed away until it had been replaced, and returned with that copy. The controller added it again, and the cluster never became whole.

**Cause.** The node kept its log of one member closed until the controller's members had stopped changing, and that change waited for the node. A shard's log, or one on a snapshot of a volume, was instead opened, and led alone.

**Fix.** While the members change, the node asks the others. A log that names several members, and no longer the old list of one, proves that this log has lost an entry, so it is set aside.
Until one says so, the log stays closed. The metadata alone is no proof: it also lists a node that died before it could join.

**Test.** `LogRecoveryTest.whileItsMembersChangeItStaysClosedUntilAnotherLogShowsThatTheGroupHasGrown`.

**Cost.** If a cluster of one restarts while it replaces a second node that never joined, it waits for `trust-disk`, and its log says so.
