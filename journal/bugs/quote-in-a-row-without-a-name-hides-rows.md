# A quote in a row that lacks a name hid other rows of a table with tabs

**Found by:** an independent test of our own fixes.

**How it showed:** The rows between two stray quotes were neither saved nor reported. The names of two rows could become one link.

**Cause:** The lines were taken for one cell as soon as the first or the last of them lacked a name.

**Fix:** They pass for one cell only if none of them could be another link.

**Test:** `VendorLayoutsTest.aQuoteInARowThatLacksANameHidesNoOtherRow`.
