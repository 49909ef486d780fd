# A repeated tagging that used `now` tagged other links, and still let cuts go on

- **Found by:** two independent tests, by reading
- **How it showed:** A tagging of the last hour fails. Ordered again a day later, as the 409 advised, it tags another hour, and the next cut drops the first.
- **Cause:** A tagging with the same tag and text dismissed the failure.
- **Fix:** If the text has `now` in it, the failure stands until someone dismisses it. The refusal gives the time to write in place of `now`.
- **Test:** `TaggingFailuresTest.aRepeatWithAnotherNowLeavesTheFailureStanding`
