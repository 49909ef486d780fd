# After a restore, a reader of changes passed over merges in silence

- **Found by:** an independent test of exports and feeds.
- **How it showed:** With the old cluster's watermark as `after`, the feed gave no step, no gap and no refusal.
- **Cause:** The reply repeated any `after`, even one that the cluster had never had.
- **Fix:** Such an `after` gets 422, with the advice to begin at 0. That reply used to be a 200, so the simulation's reader no longer asks beyond what some client has seen. **Still open:** a reader that returns only after the new cluster has passed its watermark is not told. A bare number cannot name its history, so that needs a cursor in its place.
- **Test:** `ChangesIT.jobsLeaveGapsAndAFullStepCountsWhatItOmits`, and `test_changes_tell_of_a_merge` in the Python client's tests.
