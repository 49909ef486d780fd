# One bad first row made all of a CSV file without a header unreadable

**Superseded:** [a table's layout is now stated](../tables.md), and that entry names the present tests.

**Found by:** an independent test of the fixes to the senders.

**How it showed:** After `alice,bob,NULL`, every good row was skipped.

**Cause:** The first fix for unknown titles took any line of plain words for a header.

**Fix:** See [unknown titles](csv-with-unknown-titles-is-read-by-the-default-columns.md): only a row whose third
column is no likely time is unreadable.

**Test:** `NoWrongLinksTest.oneBadFirstRowCostsNoOther`.
