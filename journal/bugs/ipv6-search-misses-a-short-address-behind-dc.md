# A search for an IPv6 network misses `dc:2001:db8::1`

**Found by:** an independent test of [the fix for such prefixes](ipv6-search-misses-an-address-behind-a-hexadecimal-prefix.md).

**How it showed:** The name is not found in `2001:db8::/32`, and the answer says that it is complete.

**Cause:** The whole name is a valid address, in `dc::/16`, so the text after the prefix is never tried.

**Fix:** None yet. Such a name could be indexed under both readings.

**Test:** `TightBudgetTest.soIsAShortOne` is expected to fail.
