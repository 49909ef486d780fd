# A translated direction cost the computer its links

**Found by:** an independent test of the sources and senders.

**How it showed:** `Ausgehend` and `Sortant` counted as inbound.

**Cause:** The mapping knew only the English word.

**Fix:** `LayerRTID` 48 or 50 also means outbound.

**Test:** `VendorLayoutsTest`.

**Cost:** None.
