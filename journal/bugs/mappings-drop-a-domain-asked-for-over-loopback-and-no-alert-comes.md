# Mappings dropped a domain that was asked for over loopback

**Found by:** an independent test of the sources and senders.

**How it showed:** Its watch raised no alert.

**Cause:** A loopback address became the empty text, like a missing one.

**Fix:** The record's scope notes it, and a domain without a source is then linked to itself.

**Test:** `VendorLayoutsTest`.

**Cost:** None.
