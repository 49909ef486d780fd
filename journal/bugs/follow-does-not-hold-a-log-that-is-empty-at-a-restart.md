# `send --follow` skipped a log that was empty at its restart, and was then rotated into another folder

**Superseded:** [a followed file is now known by its hash](../following.md), and that entry names the present tests.

**Found by:** an independent tester's random rotations, on real processes.

**How it showed:** 51 lines were written and rotated into `old/` while the command was paused. They were never sent, and nothing was said.

**Cause:** A new file was opened only once it had bytes, so that the one before it could be finished. After that restart there was none before it, and so
no open file showed where rotations go.

**Fix:** If no file is open, the log is held even while it is empty.

**Test:** `LogReaderTest.logThatIsEmptyAtARestartIsHeldWhereverItGoes`.
