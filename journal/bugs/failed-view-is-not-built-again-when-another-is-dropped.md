# A failed view was not built again when another was dropped

**Found by:** an independent test of the fixes to watches.

**How it showed:** After a view was created and another dropped, a failed watched view still waited for its ten minutes.

**Cause:** The views were compared with their number at the failure.

**Fix:** They are compared with their highest number since.

**Test:** `WatchedViewsTest.aFailedViewIsBuiltAgainWhenAViewThatWasCreatedLaterIsDropped`.

**Cost:** None.
