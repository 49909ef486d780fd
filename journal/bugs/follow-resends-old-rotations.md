# `send --follow` sent old rotations again once their time had changed

**Superseded:** [a followed file is now known by its hash](../following.md), and that entry names the present tests.

**Found by:** an independent test of the clients.

**How it showed:** Over 64 rotations were kept, and a script compressed the old ones, or `cp -r` moved the folder. Links that a cut had dropped were stored again, and nothing was said.

**Cause:** Only the last 64 files were remembered, and an unknown rotation with a new time passes for a missed one.

**Fix:** A file is remembered for as long as it is among the newest 4,096 rotations in the folder.

**Test:** `MissedFilesTest.oldRotationsThatGetANewTimeAreNotSentAgain`. `theOldestOfThousandsOfRotationsIsNotSentWhenItGetsANewTime` is expected to fail.

**Cost:** The state, which is written with each batch, has 35 bytes for each rotation that is kept, and 200 more if they begin alike. The beginnings of all rotations are read
after a start and about every 64 rotations. Files that an older state had forgotten stay forgotten.
