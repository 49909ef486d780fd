# Closing the Java client dropped the links of a producer that was idle

**Found by:** An independent test of the clients.

**How it showed:** While `close` waited for one producer, another accepted links. None was saved, and `close` returned normally.

**Cause:** `close` waited for the producers that were busy when it began, and refused new links only at its end.

**Fix:** The client refuses new links as soon as it begins to close. A producer registers before it checks, so it is either waited for or refused.

**Test:** `ProducerKeepsLinksTest.idleProducerAcceptsNothingWhileTheClientCloses`
