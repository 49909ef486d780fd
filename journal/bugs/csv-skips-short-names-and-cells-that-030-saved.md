# CSV skipped short names, and rows with a cell of several lines, that 0.3.0 saved

**Found by:** an independent test of our own fixes.

**How it showed:** `account:nan` and `host:NA` were unreadable. So was a row of a table with tabs whose quoted note had a line break and tabs.

**Cause:** Two fixes went too far. One took every word for a missing value behind a prefix too. The other doubted a quoted cell by its count of tabs alone.

**Fix:** `NA`, `nan` and `NaT` are names behind a prefix, as they are in logs, and bring a warning. The words that logs leave out, and `NaN`, stay unreadable. A cell's lines are doubted only if the first and the last would each have both names. Even then, a link that both readings give is saved.

**Test:** `VendorLayoutsTest.aShortNameBehindAPrefixIsSaved` and `aQuotedCellWithLinesAndTabsCostsNoRowOfATableWithTabs`. We also parsed 700 files with both releases: fixtures, real logs and variants of samples. No link of 0.3.0 was missing.
