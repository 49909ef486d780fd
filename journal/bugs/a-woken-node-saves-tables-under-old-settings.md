# A node that woke from a pause saved tables under the old assets, site and zone

**Found by:** an independent test of shippers.

**How it showed:** After confirmed changes, a table was saved with the former machine's name, without its site, and five hours off.

**Cause:** Only logs fetched the newest settings, which was right until tables got names and zones. A token's limits were taken before that fetch.

**Fix:** Every body fetches them, and then takes the limits. Only plain links of a token without a zone do not: nothing else changes their meaning, and a node confirms a token whose lease has run out before it admits a request.

**Test:** `NamingRulesTest`.

**Cost:** Tables, and links of a token with a zone, wait for one shared read from the controller, as logs do. It was not measured.
