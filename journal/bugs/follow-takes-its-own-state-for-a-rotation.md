# `send --follow` took its own state for a missed rotation

**Found by:** an independent test of the senders.

**How it showed:** With `--state app.log.state`, a short first run and a rotation, every later start ended with code 2.

**Cause:** The files beside the log were listed before the state was first written, so it seemed new.

**Fix:** The state, its draft and its lock are left out of that list.

**Test:** `FollowerTest.aStateBesideTheLogIsNoRotation`.
