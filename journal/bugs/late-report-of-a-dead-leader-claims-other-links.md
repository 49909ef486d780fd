# A dead leader's late report could put a watermark beyond its successor's links

**Found by** reasoning about the limits of [recovery epochs](../shard-epochs.md). It was shown in a unit test, and never on real nodes.

**How it showed.** A shard's leader commits links and reports them. It and the other member with those links come back with older disks, and the shard goes on without the links, which nobody had acknowledged.
The report then arrives, and the next watermark covers positions that later batches fill.

**Cause.** Within an epoch, the controller kept the furthest position that any leader had reported. Reading the floor fenced nobody, and missed a report that was still being committed.

**Fix.** A report counts only with the shard's current token, which the controller's replies carry and which changes whenever a replica reads the floor (`ProgressFence`). A dead leader cannot get the new one.
The floor is read after the next round. `ShardProgress` also ignores a report from an earlier term than one that it has.

**Test.** `ActiveControllerTest.aReportThatArrivesAfterAReplicaHasReadTheFloorClaimsNoPositions` and `theFloorIncludesAReportThatIsStillBeingCommitted`. The first replaces a case of `ShardProgressTest` that was expected to fail.

**Cost.** One more report after a change of leader or a replica's start, and two new fields in messages.
