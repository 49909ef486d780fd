# A body with a broken chunk got no reply

**Found by:** a review of the gateway.

**How it showed:** The connection was closed in silence, so the client could not tell that nothing was saved, and tried again.

**Cause:** Vert.x closes a connection whose body cannot be decoded.

**Fix:** The gateway answers 422 first, as for a malformed head.

**Test:** `IngestOverHttpTest.aBrokenChunkGetsARefusal`.
