# The console dropped part of a filter, or of an exported path

**Found by:** an independent test of the console.

**How it showed:** Of a typed time and a click on a kind, only one applied. An address with `kinds=logon` gave unfiltered answers. The file of a path of 260 links had 200 rows.

**Cause:** Leaving the field rebuilt the page between the press and the release of the button. A list that was not JSON counted as empty. The file took the rows of the table.

**Fix:** The time is applied just before the click's own listeners, and the two changes add up. A damaged list gets a message and no answer. The export asks for up to 1,000 links, and refuses a longer path.

**Test:** The last three tests of `ConsoleFreshnessIT`.

**Cost:** None.
