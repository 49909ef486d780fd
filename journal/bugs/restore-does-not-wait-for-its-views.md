# A restore ended before its views were built

**Found by:** an independent test of backups.

**How it showed:** A restore exited with 0, and one of its views then failed for lack of memory.

**Cause:** It looked at the views once, just after it had created them.

**Fix:** It waits until each is ready, has failed or gives a reason why it is held up. The last two make it incomplete.

**Test:** `SettingsRestoreTest.aViewThatFailsWhileItIsBuiltIsNamed`.

**Cost:** Backups are refused for that much longer. Questions are not.
