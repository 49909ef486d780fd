# `send --follow` lost whole rotations when a signal stopped it

**Found by:** an independent test of the senders.

**How it showed:** After SIGTERM while it was catching up, 200 of 400 lines were never sent, with no warning. Version 0.3.0 did the same.

**Cause:** The reader prepares a batch for each of several files. A stop left those untaken, and then stored the place after them.

**Fix:** After a stop, the place of the last batch that was taken stays.

**Test:** `FollowerTest.aStopKeepsThePlaceBeforeWhatWasReadAhead`.
