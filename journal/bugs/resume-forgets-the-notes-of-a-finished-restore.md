# Resuming a finished restore forgot its notes

**Found by:** an independent test of backups, from the code.

**How it showed:** `--resume --with-tokens` called a restore complete whose first run had left out a hold.

**Cause:** It cleared all notes, and repeated only the last step.

**Fix:** It clears only those of the last step. A restore with over 50 notes now says that there are more.

**Test:** `RestoreUpdaterTest.resumingAFinishedRestoreForgetsOnlyTheNotesOfTheStepThatItRepeats`.

**Cost:** The restore stays incomplete after an admin has set that hold.
