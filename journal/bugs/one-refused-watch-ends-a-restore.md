# One refused watch ended a restore

**Found by:** an independent test of backups and restores.

**How it showed:** A watch without room, or without names, kept all later watches and the audit log out, at every `--resume` too.

**Cause:** The refusal ended the last step.

**Fix:** The restore names that watch, goes on, and ends as incomplete.

**Test:** `SettingsRestoreTest.aWatchThatIsRefusedIsNamedAndKeepsNoOtherOut`.
