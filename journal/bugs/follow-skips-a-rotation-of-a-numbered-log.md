# `send --follow` skipped a rotation of a log whose name is a number

**Found by:** an independent test of senders.

**How it showed:** All lines of one missed rotation of `2.log` were never sent, without a warning. Followers of `0.log` and `1.log` stopped at ordinary rotations.

**Cause:** The log's stem was taken out of a rotation's name wherever it occurred, so `2.log.2` lost its number, and dates lost digits.

**Fix:** A stem of digits is taken out once, where it is a whole number in the file's own name.

**Test:** `MissedFilesTest.aLogWhoseNameIsANumberHasItsRotationsInOrder`.
