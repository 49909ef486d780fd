# A restore was complete, though one of its views had failed

**Found by:** an independent test of backups.

**How it showed:** A view got no memory in the new cluster, so its watch raised no alert. The command exited with 0 and no note.

**Cause:** The restore did not look at the state of its views. Also, a watch whose view was left out ended the last step, and all later watches were lost.

**Fix:** The restore names each of its views that has failed by its end, and each watch without a view, and is then not complete. It does not wait for the views' builds, so only the status tells of a later failure.

**Test:** `SettingsRestoreTest.aViewThatHasFailedIsNamed` and `aWatchWithoutItsViewIsLeftOut`.

**Cost:** None.
