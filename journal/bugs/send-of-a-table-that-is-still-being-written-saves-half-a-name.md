# `send` of a table that was still being written saved half a name

**Found by:** an independent test of the clients.

**How it showed:** `host:10.0.0.1` of `host:10.0.0.123` joined two strangers.

**Cause:** A finished file may lack its last line end too, so such a line was trusted.

**Fix:** `send` keeps it back and exits with 2 if a process has the file open for writing. The file's age could not decide, as scripts send what they have just written. A writer on another machine, or another user's without root, is not seen, and the bug remains there.

**Test:** `RecordAccountingTest.sendKeepsBackALineThatIsStillBeingWritten`.

**Cost:** None.
