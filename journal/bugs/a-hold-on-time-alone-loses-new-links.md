# A hold on `time` alone lost links that had just arrived

**Found by:** a review of the known limits.

**How it showed:** With the hold `time >= now - duration(...)`, a cut dropped today's links from a sensor with a slow clock.

**Cause:** Only the command's `--newer-than`, a restore and the finalize looked after the arrival.

**Fix:** Every cut also keeps what such a hold would keep with `received` in the place of `time`. Refusing the hold would have broken programs, and left the existing holds as they were.

**Test:** `JobPredicatesTest.aHoldByTimeAloneAlsoKeepsWhatHasJustArrived`.
