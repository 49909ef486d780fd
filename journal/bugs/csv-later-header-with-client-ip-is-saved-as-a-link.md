# A later CSV header of addresses was saved as a link

**Superseded:** [a table's layout is now stated](../tables.md), and that entry names the present tests.

**Found by:** An independent test of the clients.

**How it showed:** In joined files, `client_ip,server_ip,extra` became a link between two entities of those names.

**Cause:** A later header with as many columns as the first needed a title such as `src`, since hosts can be called `client`.

**Fix:** Titles with `_ip` or `_addr` count too.

**Test:** `NoWrongLinksTest.aLaterHeaderOfAddressesIsNoLink`
