# One cut `{"records":[…]}` cost every later line of its file

**Found by:** an independent test of the sources and senders.

**How it showed:** 890 records after the cut line were not saved. At some cuts nothing was reported.

**Cause:** `RecordArrayStream` carried its depth and its place over the ends of lines, and blanked whatever it took for the outer object.

**Fix:** Each object is judged by itself, and one that begins a line is judged whatever came before. A cut list gives its whole records and one unreadable record.

**Test:** `RecordAccountingTest`.

**Cost:** Bare records of `entra` and `cloudtrail` now pass through that stream too. It was not measured.
