# `lookup` called every name of a list in UTF-16 unknown

**Found by:** an independent test of the sources and senders.

**How it showed:** It exited with 1, which means no.

**Cause:** Bad bytes were replaced, and not reported.

**Fix:** A list that is not UTF-8 is refused.

**Test:** `LookupCommandTest`.

**Cost:** None.
