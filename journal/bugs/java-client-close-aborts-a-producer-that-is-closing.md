# Closing the Java client ended a producer that another thread was closing

**Found by:** An independent test of the last repairs.

**How it showed:** The client's `close` returned normally, and over half of 50,000 accepted links were not saved. Only the other thread was told.

**Cause:** A producer left the set that the client waits for before it had waited for its batches.

**Fix:** It leaves afterwards.

**Test:** `ProducerKeepsLinksTest.closingTheClientWaitsForAProducerThatIsClosing`
