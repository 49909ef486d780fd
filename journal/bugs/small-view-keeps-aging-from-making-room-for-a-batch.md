# A small view kept aging from making room for a batch

**Found by:** a reading of the fix that keeps views from setting off aging, and then shown on a real node.

**How it showed:** With `disk-limit=100m`, aging at 90% and a view of 20,000 links, a batch of 7,000 bulky links was refused at 78%, and no cut came. Without the view, aging made room in seven seconds.

**Cause:** The controller knew only the links of a refused batch. If their forest alone would fit, and any view or other program had files on a disk, it took those for the reason. But a batch also needs room for its bytes.

**Fix:** A shard's leader also reports the batch's bytes. The controller asks whether it would fit without the views, by the same sum that refused it.

**Cost:** The report has a new field, so the fix takes effect when an upgrade has been finalized. So does the report of what views take.

**What remains:** A batch that would fit without the views still [sets off no aging](a-hunters-view-makes-aging-delete-links.md). The status says so, and what to do.

**Test:** `DiskRoomTest.aRefusedBatchNeedsACutUnlessItsBytesAndItsForestFitWithoutTheViews`, and `ShardLeaderTest.theBytesOfARefusedBatchAreReportedOnceAllNodesKnowThatField`.
