# The upgrade froze all views if the cluster had ever been stopped

**Found by:** an independent test of upgrades.

**How it showed:** A cluster of 0.3.0 had once been stopped for ten minutes. After the upgrade no view was refreshed, and a watch in a view with `time <= now` lost alerts.

**Cause:** Version 0.3.0 had recorded a doubt, and had gone on refreshing. The new rule for the time took that old doubt as a reason to refuse.

**Fix:** Only a doubt whose start is recorded holds up views, as it does the expiry of names.

**Test:** `TimeGuardTest.aStopUnderTheLastReleaseFreezesNoView`.

**What remains:** After a later stop, such a view misses the matches that both enter and leave its window before the time is confirmed. The status warns meanwhile. Making up for each refresh would take as many builds, for the length of the stop too, and all new alerts would wait behind them. That was not built, and `WatchedViewsTest.aWatchedViewMakesUpForTheRefreshesThatItHasMissed` is expected to fail.
