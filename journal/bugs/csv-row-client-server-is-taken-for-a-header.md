# A CSV row `client,server` became the header, and later rows lost their times and tags

**Superseded:** [a table's layout is now stated](../tables.md), and that entry names the present tests.

**Found by:** an independent test of the fixes to the senders.

**How it showed:** The row `client,server,,lab,incident` vanished in silence.

**Cause:** The fix for later headers took any row without a number that names both ends.

**Fix:** A row that can be read under the present header replaces it only if it has no empty cell and, with such
vague titles, no unknown one.

**Test:** `NoWrongLinksTest.hostsMayBeCalledClientAndServer`.
