# `send --follow` waited for another live log

**Found by:** an independent test of the fixes to senders.

**How it showed:** With `--rotated`, and another worker's `app.log.2` beside the log, nothing was sent after a restart.

**Cause:** Every file with a rotation's name that had changed since the last place was awaited in the archive.

**Fix:** It is not awaited if nothing was sent from it and the last place is still in the live log.

**Test:** `UnusualRotationsTest.aRestartDoesNotAwaitAnotherLiveLog`.

**Cost:** For each such file, a restart reads the sent part of the log once more.

**What remains:** If the log was also rotated during the stop, the command waits ten minutes and then ends, naming the file. The saved place would have to list the other logs. `aRestartAfterARotationDoesNotAwaitAnotherLiveLog` is expected to fail.
