# A search for an IPv6 network found names that are no addresses

**Found by:** an independent review of the fixes.

**How it showed:** `::/0` found `mac:00:11:22:33:44:55:66:77`, and `db8::/16` found `2001:db8:0:0:0:0:0:1:443`.

**Cause:** To find `ip:2001:db8::1`, the first word of any name was dropped.

**Fix:** A first word that could be a group of an address is no kind, and eight groups of two digits after a kind are a hardware address.
An index that has the old keys stays valid, because each name from it is matched again.

**Test:** `TightBudgetTest.aNameThatOnlyEndsLikeAnIpv6AddressIsInNoNetwork`.
