# A dash for no name in CSV joined all the hosts that had it

**Superseded:** [a table's layout is now stated](../tables.md), and that entry names the present tests.

**Found by:** an independent test of the clients.

**How it showed:** Under `dstaddr` or `id.resp_h`, `-` became one entity.

**Cause:** CSV's names were kept whatever they were.

**Fix:** A row whose `src` or `dst` is a dash without quotes is unreadable.

**Test:** `NoWrongLinksTest.dashInCsvJoinsNobody`.
