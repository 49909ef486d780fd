# A CSV file with unknown titles was read by the default columns

**Found by:** the project's own record.

**How it showed:** Under `user,machine,port`, the port was saved as a time in 1970.

**Cause:** The header was one unreadable row, after which the file counted as having none.

**Fix:** After a first line of three or more titles that names no `src` and `dst`, a row is unreadable if its third
column is not a time since 1973. A first version missed titles with dots or digits, and refused every row after a
bad first one such as `alice,bob,NULL`; an independent test found both. A header of two unknown titles cannot be
told from a link.

**Test:** `NoWrongLinksTest.csvWithUnknownTitlesIsNotReadByTheDefaultColumns` and `oneBadFirstRowCostsNoOther`.
