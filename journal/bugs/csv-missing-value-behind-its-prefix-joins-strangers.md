# In a table, a missing value behind its prefix joined strangers

**Found by:** an independent test of shippers.

**How it showed:** `host:-`, `host:nan` and `host:` became entities.

**Cause:** Only whole cells were compared with the words for a missing value.

**Fix:** The prefix is taken off first, and such a row is unreadable.

**Test:** `VendorLayoutsTest.aMissingValueBehindAPrefixIsNoName`.
