# Logons from `0.0.0.0` joined unrelated accounts

**Superseded** by [a wider rule](../log-variants.md).

**Found by:** an independent test of the clients.

**How it showed:** Every account with such a logon was linked to `host:0.0.0.0`, and so to all the others.

**Cause:** Only loopback addresses counted as no client.

**Fix:** In a logon, `0.0.0.0` and `::` count as no address too.

**Test:** `LookAlikeEntitiesTest.logonsFromTheUnspecifiedAddressJoinNoAccounts`.
