# A pasted network gave a hit that was not pasted

**Found by:** an independent test of the console, in a real browser.

**How it showed:** `10.2.3.0/24` gave "10.2.3.0 known", and "Watch these" added that address.

**Cause:** Whatever looks like an address in a line is looked up too.

**Fix:** The first address of a network is left out. An address within one, as in `10.0.0.5/22`, may have a port, and still counts.

**Test:** `ConsoleListsIT.aNetworkDoesNotFindItsFirstAddress`.
