# A restore gave a view that is never refreshed a new `now`

**Found by:** an independent test of the operator's tools.

**How it showed:** A view of an incident's window lost its links in a restore, and its watch missed a connection. The command exited with 0.

**Cause:** A backup had only the view's text.

**Fix:** The backup puts the value of `now` into that text. If a restored view still has `now` and is never refreshed, as from an older backup, the restore names it and exits with 1.

**Test:** `SettingsRestoreTest.aViewThatIsNeverRefreshedIsBackedUpWithItsNow` and `aViewWhoseNowTheBackupLacksIsNamed`.

**Cost:** Such a view's text differs after a restore.
