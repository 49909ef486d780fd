# A CSV column `server` won over `dest_ip`

**Superseded:** [a table's layout is now stated](../tables.md), and that entry names the present tests.

**Found by:** an independent test of the senders.

**How it showed:** With `server,src_ip,dest_ip`, all rows joined the device that had logged them.

**Cause:** Each end took the leftmost column that matched any of its titles.

**Fix:** The titles are ranked, and the vague ones come last. Splunk's `_time` is read as the time.

**Test:** `NoWrongLinksTest.csvColumnsWithVagueTitlesYieldToAddresses`.
