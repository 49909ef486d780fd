# The CSV columns `source` and `source_name` won over `src_host` and `client_ip`

**Superseded:** [a table's layout is now stated](../tables.md), and that entry names the present tests.

**Found by:** an independent test of the fixes to the senders.

**How it showed:** All links of a Splunk export were joined to a file name.

**Cause:** `source` yielded only to a few titles, and the ranking of titles put `source_name` too high.

**Fix:** Titles of addresses and hosts come first. `source` yields to `client_ip` too, unless `target` or
`destination` is there to pair with it.

**Test:** `NoWrongLinksTest.csvTitlesOfHostsWinOverSourceAndOverNames`.
