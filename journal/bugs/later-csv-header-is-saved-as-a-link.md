# In joined CSV files, a later header with `client` or `from` was saved as a link

**Superseded:** [a table's layout is now stated](../tables.md), and that entry names the present tests.

**Found by:** an independent test of the senders.

**How it showed:** The header became a link, and the rows after it were read by the first file's columns.

**Cause:** A shortcut before the search for titles knew only three of the words that name `src`.

**Fix:** `CsvLines` knows them all.

**Test:** `NoWrongLinksTest.laterCsvHeaderMayHaveAnyOfTheTitles`.
