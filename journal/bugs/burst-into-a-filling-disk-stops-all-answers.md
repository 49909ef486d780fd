# A burst into a filling disk stops all answers until somebody orders a cut

**Found by** an independent test of recovery.

**How it showed.** Two batches of 2.4 million new links were acknowledged on disks that were 80% full. The forest had no room for them, the ring filled, and every question got 503.

**Cause.** Links were admitted by the room that they take themselves. Their entities take about ten times as much, later, and nothing counted that.

**Fix.** [The controller's account](lost-node-repair-overfills-the-other-disks.md) charges every link that the ring has yet to take in as two new entities, with the reserve for a cut, and every
sealed stage that has yet to retire. A batch waits while that leaves too little. One that could not fit even with nothing under way gets `disk_full` at once, and [the status says so](disk-full-comes-before-aging-and-ingest-stops-for-good.md).
These charges pass, so they are not part of `disk_fill`, and set off no aging.

**Test.** `DiskRoomTest.linksThatTheRingHasYetToTakeInCountWithTheirForest`, and `ShardLeaderTest.aBatchWaitsUntilTheDisksHaveRoomForAllOfItsForest`.

**Cost.** A very large batch is refused earlier than a small one, even if its names are known. A ring that stands still now slows ingest once its backlog could fill a disk.
