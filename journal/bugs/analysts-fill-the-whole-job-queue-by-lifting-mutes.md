# Analysts took all 64 places of the queue by lifting mutes

- **Found by:** an independent test of deletion
- **How it showed:** An admin's cut got 429.
- **Cause:** An unmute skipped the analysts' quota.
- **Fix:** It counts like any other job.
- **Test:** `AcceptedJobsTest.liftingAMuteCountsAgainstTheAnalystsPlaces`.
