# No policy ordered a cut while any other job was waiting

- **Found by:** an independent test of deletion
- **How it showed:** With analysts' mutes always in the queue, a schedule ordered no cut in six periods.
- **Cause:** The runner looked at policies only while the queue was empty.
- **Fix:** A policy waits only for its own last cut.
- **Test:** `PolicyRunnerTest.aScheduleDoesNotWaitForOtherJobs`.
