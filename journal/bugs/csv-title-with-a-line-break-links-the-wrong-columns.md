# Under a CSV title with a line break the wrong columns were linked, and a commented file with CR line ends vanished

**Superseded:** [a table's layout is now stated](../tables.md), and that entry names the present tests.

**Found by:** an independent test of [the fix for line breaks](csv-line-breaks-invent-links-or-drop-a-file-in-silence.md).

**How it showed:** An address was linked to a port, in 1970. A `csv` or `edges` file that began with `#` gave no link and no word.

**Cause:** A first line that could not be split into cells did not count as a possible header. Only headers were checked for CR, and comments were not.

**Fix:** Such a line counts as a header of unknown titles, so a row needs a likely time. No line with a CR in it is a comment. All CRs at the end of a line are dropped.

**Test:** `NoWrongLinksTest.rowsUnderATitleWithALineBreakAreNotReadByTheDefaultColumns` and `fileWhoseLinesEndWithCrIsNoComment`.
