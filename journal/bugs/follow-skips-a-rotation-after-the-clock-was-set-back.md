# `--follow` skipped a rotation after the clock was set back

**Found by:** an independent test of the sources and senders.

**How it showed:** 100 lines were never sent, and nothing warned.

**Cause:** A rotation counted as missed only if its time was late enough.

**Fix:** With `--newest-number lowest`, the numbers decide. A later date in a name with an earlier time stops the command, unless that file was there before. A clock that goes back so far that the name is earlier too still goes unseen.

**Test:** `UnusualRotationsTest`.

**Cost:** None.
