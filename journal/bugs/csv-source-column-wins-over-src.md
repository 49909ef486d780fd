# A CSV column `source` won over the column `src`

**Superseded:** [a table's layout is now stated](../tables.md), and that entry names the present tests.

**Found by:** an independent test of the senders.

**How it showed:** Every link of a Splunk export was saved from the name of the log file.

**Cause:** `source` was renamed to `src` before the rule that a field's own name wins was applied.

**Fix:** `source`, `target`, `destination` and `timestamp` yield to a title that is surely the field's, such as
`src` or `src_ip`.

**Test:** `NoWrongLinksTest.csvColumnSourceYieldsToOneThatIsSurelySrc`.
