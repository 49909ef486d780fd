# A batch that was saved before an upgrade is called unsaved after it

**Open.** Asking the shard about every refused batch would turn some replies of 422 into 409 or 503. That was not tried.

**Found by** an independent test of upgrades.

**How it showed.** A retry of CSV that 0.3 reads more strictly than 0.2.1 got 422, though the cluster had its links.

**Cause.** `IngestPipeline` looks for a saved first try only if the format is a mapping.

**Test.** `LinksOverHttpTest.aBatchIsCalledUnsavedOnlyIfItsShardHasNoEarlierTry`, which is expected to fail.
