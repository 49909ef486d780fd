# `send --follow` said nothing if its first file was deleted before its first batch

**Superseded:** [a followed file is now known by its hash](../following.md), and that entry names the present tests.

**Found by:** an independent test of the clients.

**How it showed:** Stopped before any batch, and started after that file had aged out of the rotation, it sent the later files with no warning.

**Cause:** Any rotation beside the log was taken as proof that nothing was lost.

**Fix:** It warns unless some file begins as that one did. If the file was empty or had only its header, nothing shows whether it is among them.

**Test:** `RotatedFilesTest.firstFileThatAgedOutBeforeItsFirstBatchIsReported`. `firstFileThatAgedOutBeforeItsFirstRecordWasSeenIsReported` is expected to fail.
