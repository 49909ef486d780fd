# A log's `-` for no name became `domain:-`, and joined unrelated clients

**Found by:** an independent test of the senders.

**How it showed:** In all four log formats, two clients with nothing in common were connected.

**Cause:** The dash was no address, user or sensor, but it was a domain, and it hid a field's fallback.

**Fix:** A dash is absent in every field of a log, and is no domain with a port or a final dot either.

**Test:** `NoWrongLinksTest.dashIsNoNameAndHidesNoOther`.
