# A disk that something else fills to the last byte stops its node (open)

**Found by** the project's own fault tests.

**How it showed.** Another program takes all the space of a node's disk. The node's next write fails, and it exits. It starts again once there is room. With three nodes or more, the others go on.
In five such fills under load, on three nodes, ingest and answers went on each time, and the count of links was exact afterwards.

**Cause.** A node must write its vote, its log and the metadata before it acts on them, and a failed write may have left half of one. So any failed write stops it.

**Fix.** None. A node that stayed up could acknowledge nothing, and while it reports a full disk its shards take no links, so the cluster is better off without it.
[A ballast file](../disk-ledger.md) now lets the node start again, unless the other program takes that room too. Give each node a volume of its own.

**Test.** `SmallDiskIT.aNodeStartsWithoutAFreeByteAndTakesLinksOnceThereIsRoom`.
