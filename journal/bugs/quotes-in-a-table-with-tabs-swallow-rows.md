# Two quotes in a table with tabs swallowed the rows between them

**Found by:** an independent test of the senders.

**How it showed:** A cell began with a quote, and a later one ended with one. The rows between were neither saved nor counted.

**Cause:** They were read as one quoted cell, though many tables with tabs have no quoting.

**Fix:** If the first and the last of those lines could each be a whole row, all are reported as unreadable. Reading them as rows could invent links from a cell's text.

**Test:** `VendorLayoutsTest.rowsBetweenTwoQuotesOfATableWithTabsAreReported`.
