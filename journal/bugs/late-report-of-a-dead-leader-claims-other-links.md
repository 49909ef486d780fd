# A dead leader's late report could put a watermark beyond its successor's links

**Found by** reasoning about the limits of [recovery epochs](../shard-epochs.md). It was shown in a unit test, and never on real nodes.

**How it showed.** A shard's leader commits links and reports them. It and the other member with those links come back with older disks, and the shard goes on without the links, which nobody had acknowledged.
The report then arrives, and the next watermark covers positions that later batches fill.

**Cause.** Within an epoch, the controller kept the furthest position that any leader had reported.

**Fix.** `ShardProgress` ignores a report from an earlier term than one that it has. If the late report comes first, the controller knows of links that no replica has.
The shard then takes no more and the status says so, as for any links whose two disks are lost.

**Test.** `ShardProgressTest`.
