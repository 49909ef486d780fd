# "Links ever saved" counts batches without links (open)

**Found by:** the project's own review of the console.

**How it showed:** One link was saved, and then 50 batches whose records were all skipped. The status said 51.

**Cause:** The status adds up the shards' positions, and an empty batch takes one, so that its retries get the same watermark.

**Fix:** None yet. Each shard would have to count its empty batches in its stored state, and report them to the controller.

**Test:** `KnownAnswerIssuesIT.linksEverSavedCountsOnlyLinks`, which is expected to fail.
