# A CSV column `SourceName` or `source_host` won over `client_ip` and `server_ip`

**Superseded:** [a table's layout is now stated](../tables.md), and that entry names the present tests.

**Found by:** an independent test of the fixes to the senders.

**How it showed:** All rows were joined to one name.

**Cause:** The ranking of titles chose each end by itself, and so tore a matching pair apart.

**Fix:** Unless both ends have a sure title, a matching pair wins.

**Test:** `NoWrongLinksTest.csvTitlesOfHostsWinOverSourceAndOverNames`.
