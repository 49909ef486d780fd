# A CSV header with a hash and spaces passed for a remark

**Superseded:** [a table's layout is now stated](../tables.md), and that entry names the present tests.

**Found by:** An independent test of the clients.

**How it showed:** Under `# id, source, target`, rows were read in the default order, which gave wrong links.

**Cause:** An earlier fix took each first line with a hash and a comma before a space for a remark.

**Fix:** Such a line is a remark only if it has words in a row, or names just the default order.

**Test:** `NoWrongLinksTest.aHeaderMayHaveAHashAndSpaces`
