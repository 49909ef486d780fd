# Mappings kept a time of 1970, and the collector ignored `time`

**Found by:** an independent test of the sources and senders.

**How it showed:** CEF with `start=0` was dated 1970, and a collector's link got the time of its arrival.

**Cause:** The first time with a zone won, however early. The event's own field was never read.

**Fix:** Early times are passed over, as in the other logs. A record without a time gets its event's. `time=` in the query is still ignored.

**Test:** `VendorLayoutsTest`.

**Cost:** None.
