# The ids of bulk requests used up their token's producer names

**Found by:** a review of the fix for retries with ids.

**How it showed:** In a test of a shard, a new producer of that token got `too_many_producers`.

**Cause:** Each such request is a producer, and had the same room as any other.

**Fix:** Such requests get names only while under half of the shard's room is taken. Beyond that they are saved without one, so their retries count twice.

**Test:** `ProducerDedupTableTest.theIdsOfBulkRequestsLeaveRoomForTheirTokensProducers`.
