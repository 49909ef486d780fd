# A search for an IPv6 network missed an address behind a prefix such as `dc:`

**Found by:** an independent test of the search's last fix.

**How it showed:** `dc:2001:db8:1:2:3:4:5:6` was not found in `2001:db8::/32`.

**Cause:** Nine groups may be a prefix and an address, or an address and a port. The fix that keeps the second from being found in a wrong network took every first word of up to four hexadecimal digits for a group.

**Fix:** The first word is a group only if a port ends the name, and if it has four hexadecimal digits or only decimal ones, as the networks in use do.

**Test:** `TightBudgetTest.anIpv6AddressIsFoundBehindAShortPrefixOfHexadecimalLetters`.
