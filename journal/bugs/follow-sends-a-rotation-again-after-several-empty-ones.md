# `send --follow` sent a rotation again that followed several empty ones

**Found by:** `FollowModelTest`, at seed 247, once a further look at the log had moved its races.

**How it showed:** After a restart, nine lines of a compressed rotation were sent twice.

**Cause:** An empty file is known only as the one before the next. When a sent file was closed, the empty one before it forgot that position. When that one was closed too, the empty file before it did not, and a restart took the sent file for it.

**Fix:** Closing a file that has forgotten its position passes that on.

**Test:** `FollowModelTest.everyLineIsSentOnceThroughRotationsAndCrashes`.
