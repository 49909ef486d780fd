# `send` dropped all good records after a `null` in a JSON array on one line

**Found by:** an independent test of the senders.

**How it showed:** 10 of 5,000 records were saved, with "Skipped 1 record" and exit code 0.

**Cause:** `send` blanks an array's commas, and a node skips the rest of the line after something that is no object.

**Fix:** The comma after such an item becomes a line's end.

**Test:** `SplitterTest.itemThatIsNoObjectCostsNoOtherOnItsLine`.
