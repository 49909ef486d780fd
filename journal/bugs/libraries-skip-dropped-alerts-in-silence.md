# The libraries skipped dropped alerts without a word

**Found by:** an independent test of the clients.

**How it showed:** A reader that was further behind than the kept alerts went on with number 4,001, with no warning.

**Cause:** Python's `alerts` and Java's `follow` did not look for a gap in the numbers.

**Fix:** Python warns of `MissedAlerts`. Java logs a warning, or tells the caller's own listener for gaps.

**Test:** `RingstreamTest.aReaderOfAlertsIsToldOfAGapAndOfANumberThatWasNeverGiven`, and the test of that name in Python.
