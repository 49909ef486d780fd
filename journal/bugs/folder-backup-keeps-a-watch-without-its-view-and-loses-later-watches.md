# A copy through the command held a watch without its view, and its restore lost the later watches

**Found by:** an independent test of the operator's tools.

**How it showed:** An analyst removed a watch and its view while the links were copied. Every restore then stopped at that watch.

**Cause:** The command read the watches before the links and the views after them, and one watch's failure ended the restore.

**Fix:** The views are read right after the watches. A restore names a watch that has no view, and sets the others.

**Test:** `SettingsRestoreTest.aWatchWithoutItsViewIsLeftOut`.

**Cost:** None.
