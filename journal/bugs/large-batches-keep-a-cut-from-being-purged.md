# While large batches arrived back to back, a shard took no snapshot and purged no cut

- **Found by:** an independent test of deletion
- **How it showed:** Under a bulk import, a done cut was not purged after 33 s, and the log grew to 840 MB.
- **Cause:** A snapshot is possible only after an entry that ends between two batches. The leader filled entries across the ends
  of batches, so nearly none did. An erasure that came at another moment was forgotten.
- **Fix:** After six entries in a row that end within a batch, the leader ends the next with a batch. A replica remembers an
  erasure until it can take the snapshot.
- **Test:** `ShardLeaderTest.howeverLargeBatchesFollowEachOtherSomeEntriesEndBetweenTwo` and
  `LogEraserTest.anErasureInTheMiddleOfABatchIsMadeUpForAtItsEnd`.
- **Cost:** Under such a load, up to one entry in seven is short.
