# A long feed of private addresses was refused

**Found by:** an independent test of the fixes to watches.

**How it showed:** A feed of over 50,000 private addresses, or a hunter's feed of over 2,500, got 409. Version 0.3.0 accepted both.

**Cause:** To match at every site, each address had become a network, and there is less room for networks than for names.

**Fix:** If the cluster has no room, the command sets the addresses as whole names, and warns that they match only without a site.

**Test:** `SilentMissesIT`.
