# `--follow` stopped when Zeek took over three seconds to archive a log

**Found by:** an independent test of the sources and senders.

**How it showed:** It said that the log had been rotated to an unknown name.

**Cause:** `--rotated` did not match the name that the file has on its way.

**Fix:** While an open file has a usual name beside the log, the command waits up to ten minutes. No real Zeek was run.

**Test:** `UnusualRotationsTest`.

**Cost:** New lines wait as long as the archiving takes.
