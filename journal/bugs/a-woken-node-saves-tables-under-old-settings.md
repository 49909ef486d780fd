# A node that woke from a pause saved tables under the old assets, site and zone

**Found by:** an independent test of shippers.

**How it showed:** After confirmed changes, a table was saved with the former machine's name, without its site, and five hours off. A batch was judged by its token's former tags.

**Cause:** Only logs fetched the newest settings, which was right until tables got names and zones. A token's limits were taken before that fetch.

**Fix:** Every body fetches them, and then takes the limits. Plain links do so if their token has a zone, a sensor prefix or a list of tags. Any 403 is checked against the newest limits, and becomes 503 if they have changed.

**Test:** `NamingRulesTest`.

**Cost:** Tables, and links of such a token, wait for one shared read from the controller, as logs do. It was not measured.

**What remains:** Plain links can pass a token's first prefix or list of tags until their node hears of it, for at most the lease by which a revocation also holds.
Asking for every batch would make all ingest stop whenever the controller changes its leader.
