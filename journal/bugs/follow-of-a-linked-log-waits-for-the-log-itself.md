# `send --follow` waited for a linked log to be archived

**Found by:** an independent test of the fixes for senders.

**How it showed:** With `--rotated` and a log that is a link to its dated file, a restart sent nothing.

**Cause:** The fix for unarchived rotations took the live file for one.

**Fix:** That file is left out.

**Test:** `UnusualRotationsTest.aRestartDoesNotWaitForTheLogItselfToBeArchived`.

**What remains:** Another live log with a rotation's name, such as `app.log.2`, is still awaited.
