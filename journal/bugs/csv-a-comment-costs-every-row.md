# A comment with three commas made every row of four or five columns unreadable

**Superseded:** [a table's layout is now stated](../tables.md), and that entry names the present tests.

**Found by:** an independent test of the fix for unknown titles, which had caused it.

**How it showed:** Under `# Offices in Berlin, Paris, Rome, and Madrid`, no row was saved. `send --follow` passed those of later files too.

**Cause:** The line was taken for a comment, and also for a header of unknown words.

**Fix:** As before that fix, such a comment only makes the rows need a likely time, or none, in their third column.

**Test:** `NoWrongLinksTest.commentWithManyCommasCostsNoRow`.

**Cost:** Unknown titles that read like a comment, such as `# Device name, Service, Seen, Peer`, are one. Rows with a time in their third column link their first two.
