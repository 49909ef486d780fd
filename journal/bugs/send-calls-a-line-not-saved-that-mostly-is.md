# `send` said that a line was not saved when most of it was

**Found by:** an independent test of the senders.

**How it showed:** Of a JSON array on one line, it said "Lines 1 to 1 were not saved", with 37,716 of its links
stored.

**Cause:** Batches end between records, and the report named whole lines.

**Fix:** Where a line holds several records, the report counts records.

**Test:** `SendTotalsTest.recordsAreNamedWhereALineHoldsSeveral`.
