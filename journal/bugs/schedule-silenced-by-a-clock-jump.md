# A clock that was ahead for a moment silenced a schedule for days

- **Found by:** an independent test of deletion
- **How it showed:** After a jump of two days for 6 s, a schedule of 3 s ordered nothing, even when it was set anew.
- **Cause:** The next cut was due a period after the time of the last, which was in the future. The cuts of an earlier policy of
  that name counted too.
- **Fix:** If that time is in the future, the next cut comes after one period on the monotonic clock. Cuts from before the policy
  was set do not count.
- **Test:** `PolicyRunnerTest.aScheduleGoesOnOnePeriodAfterTheClockWasPutBack`.
