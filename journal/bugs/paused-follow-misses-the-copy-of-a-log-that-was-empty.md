# `send --follow` skipped a `copytruncate` copy if it had last seen the log empty, or with only its header

**Superseded:** [a followed file is now known by its hash](../following.md), and that entry names the present tests.

**Found by:** an independent test of the fixes to the senders.

**How it showed:** With the command paused across a burst and a rotation, 100 of 200 lines were saved, in silence.

**Cause:** The refilled log began with all that had been seen of it, so the truncation passed for growth.

**Fix:** When a log grows from under 4 KiB, the folder is searched for new rotations that begin as it did. They are read first.

**Test:** `RotatedFilesTest.copyOfALogThatWasLastSeenEmptyIsReadFirst` and `copyOfALogThatWasLastSeenWithOnlyItsHeaderIsRead`.
