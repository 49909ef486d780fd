# `send --follow` lost its lock if its state was named after the log

**Found by:** an independent test of our own fixes.

**How it showed:** With `--state app.log.state`, a second command started, and every line was sent twice. An idle command also wrote its state every 3 s.

**Cause:** The command read the beginning of each file that is named after the log. Closing the lock's file released the lock.

**Fix:** It opens only the files that it could take for rotations on their way to an archive. Of the others it keeps the names.

**Test:** `UnusualRotationsTest.theLockOfAStateBesideTheLogIsNotOpened`.
