# `send` of a JSON array that was cut short exited with 0

**Found by:** an independent test of the senders.

**How it showed:** It saved 400 links of 1,000, and said nothing.

**Cause:** The outer brackets were blanked without being counted.

**Fix:** An array that is still open at the end fails the command with code 2, after its whole records are sent.

**Test:** `SplitterTest.arrayThatIsCutShortBetweenRecordsIsAnError`.
