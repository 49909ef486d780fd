# A shipper's retry counted twice, though its documents had ids

**Found by:** an independent test of the sources.

**How it showed:** The same bulk request, sent twice, saved its links twice.

**Cause:** `_id` was ignored.

**Fix:** A request whose documents all have ids gets a producer that is named after those ids and its links. [The decision](../refusing-shippers.md#a-retry-with-_id) has the options.

**Test:** `AgentApisTest.onlyARequestWithTheSameIdsAndLinksIsARetry`. `aDocumentThatIsSentAgainWithItsIdCountsOnce` is still expected to fail: its document comes again in another request.

**Cost:** One producer name for each such request, and a hash of its links.
