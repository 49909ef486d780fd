# Python and the console could not watch a name that looks like a network

**Found by:** an independent test of our own fixes.

**How it showed:** `203.0/16` got 422, where 0.3.0 had watched it.

**Cause:** Only the command and the Java client could pass `verbatim`.

**Fix:** Python's `watch` takes `verbatim=True`, and the console's form has a choice.

**Test:** `test_ringstream.py` and `ConsoleChangesIT.theWatchFormCanTakeAMalformedNetworkForAName`.
