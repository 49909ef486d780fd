# One bad first row made every row of four or five columns unreadable

**Superseded:** [a table's layout is now stated](../tables.md), and that entry names the present tests.

**Found by:** an independent test of the fix for unknown titles, which had caused it.

**How it showed:** `send --follow` skipped all 200 good rows after it, and those of later files too.

**Cause:** Any first line that was no row counted as a header whose columns were unknown.

**Fix:** Only a line of more than three cells with no digit or colon does. It has a marker of its own, so a stored `#unknown-header` keeps its meaning.

**Test:** `NoWrongLinksTest.oneBadFirstRowCostsNoRowOfFiveColumns`.

**Cost:** A bad first row of words alone, such as `ann,pc,NULL,lab`, still cannot be told from a header. The rows after it are reported until a header comes.
