# A CSV file with unknown titles was read by the default columns

**Superseded:** [a table's layout is now stated](../tables.md), and that entry names the present tests.

**Found by:** the project's own record.

**How it showed:** Under `user,machine,port`, the port was saved as a time in 1970.

**Cause:** The header was one unreadable row, after which the file counted as having none.

**Fix:** After a first line of three or more titles that names no `src` and `dst`, a row is unreadable if its third
column is not a time since 1973. A first version missed titles with dots or digits, and refused every row after a
bad first one such as `alice,bob,NULL`; an independent test found both. Under more than three titles with no digit or colon, such as
`Gerät,Dienst,Zeit,Ziel`, every wide row is unreadable, as any two of its columns may be the link.

**Still open:** `Benutzer,Rechner` has the same form as the link `alice,laptop`, and a file without a header is promised to load. No rule
can skip the one and save the other. It costs one link between the two titles. Likewise, a header with a digit or a colon has the form
of a bad first row, [which must not cost the others](csv-one-bad-first-row-costs-the-whole-log.md), so rows with a time in their third column link their first two.

**Test:** `NoWrongLinksTest.csvWithUnknownTitlesIsNotReadByTheDefaultColumns` and `oneBadFirstRowCostsNoOther`, and
`csvRowsUnderUnknownTitlesAreNotReadByPosition`. `csvHeaderOfAnyTwoTitlesIsNoLink` is expected to fail.
