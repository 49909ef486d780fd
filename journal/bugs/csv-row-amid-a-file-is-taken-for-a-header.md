# A row that began one of `send`'s batches was taken for a CSV header

**Superseded:** [a table's layout is now stated](../tables.md), and that entry names the present tests.

**Found by:** an independent test of the senders.

**How it showed:** The row `client-host,server-host,...` was dropped, and the rest of its batch lost their times and
tags.

**Cause:** The node tested each body's first row by its names alone, and `send` could not say that a file has no
header.

**Fix:** A first row with a time is a link. `send` begins each batch of a file without a header with the line
`#no-header`.

**Test:** `NoWrongLinksTest.csvRowThatBeginsABatchIsNoHeader` and
`SplitterTest.firstRowOfCsvIsRepeatedOnlyIfItIsAHeader`.
