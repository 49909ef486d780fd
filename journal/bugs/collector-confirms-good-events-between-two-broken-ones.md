# The collector confirmed good events between two broken ones

**Found by:** an independent test of the fixes for senders.

**How it showed:** Two events with a stray quote hid the 100 between them, and the reply was 200.

**Cause:** A new rule skipped an unreadable object if its end had been found, but a stray quote moves that end.

**Fix:** An unreadable object that may span several costs the request a 400 again.

**Test:** `VendorLayoutsTest.theCollectorConfirmsNoEventsThatStrayQuotesHaveHidden`.

**What remains:** A span of over 1 MiB is not kept, so it still counts as one unreadable event.
