# After an interrupted `close`, the Java producer's `unsaved()` was empty

**Found by:** an independent test of the clients.

**How it showed:** A `close` that waited through an outage was interrupted. None of 1,000 accepted links was saved, and none was listed.

**Cause:** A batch was listed only once its own thread had given up, which was after `close` had thrown.

**Fix:** The producer knows each link from when it is accepted until its batch has an outcome. After an interrupted wait,
`unsaved()` lists those as in doubt. The client's `close` also throws if more batches have failed since the last failure that was thrown.

**Test:** `ProducerKeepsLinksTest.linksUnderWayAreListedWhenTheWaitForThemIsInterrupted`.
