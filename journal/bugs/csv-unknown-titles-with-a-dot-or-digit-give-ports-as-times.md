# Under unknown CSV titles with a dot or a digit, ports were saved as times in 1970

**Superseded:** [a table's layout is now stated](../tables.md), and that entry names the present tests.

**Found by:** an independent test of the fixes to the senders.

**How it showed:** `ip1,ip2,port` gave links that the next cut by age would delete.

**Cause:** The first fix for unknown titles knew only titles of letters.

**Fix:** See [unknown titles](csv-with-unknown-titles-is-read-by-the-default-columns.md): a title may have dots and
digits.

**Test:** `NoWrongLinksTest.csvWithUnknownTitlesIsNotReadByTheDefaultColumns`.
