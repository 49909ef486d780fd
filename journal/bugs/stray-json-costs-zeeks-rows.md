# A stray line of JSON cost all of Zeek's rows after it

**Found by:** an earlier review, which left it among the known issues.

**How it showed:** A batch without `#fields` that began with an object was refused, and so was indented JSON after a header.

**Cause:** A body was judged to be JSON or TSV once.

**Fix:** Each line shows by itself which it is, on a node and in `send`.

**Test:** Two tests of `TextFormatsTest` that were expected to fail, and `RecordAccountingTest`.

**Cost:** None.
