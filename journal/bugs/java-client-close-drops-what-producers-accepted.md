# Closing the Java client dropped what its producers had accepted

**Found by:** an independent test of the fixes to the senders.

**How it showed:** Batches given as bodies were aborted, and so were all other producers' once one had thrown.

**Cause:** Only producers that had gathered links were known to the client, and its loop ended at the first
exception.

**Fix:** Every producer with work is known, and all are closed before the first failure is thrown.

**Test:** `ProducerKeepsLinksTest.closingTheClientWaitsForEveryProducerThoughOthersHaveFailed`.
