# `send --follow` skipped a rotated file because of its time

**Superseded:** [a followed file is now known by its hash](../following.md), and that entry names the present tests.

**Found by:** `FollowModelTest`, a seeded model of writers, rotations and crashes, which also moves between any two looks at the folder.

**How it showed:** About one run in ten lost lines in silence. On real processes, a missed file with the same time as the one before it was never sent.

**Cause:** One time, that of the newest file so far, stood for all that had been found, and only later files counted. But files can have equal
times, and a late writer makes an old file newer than those after it. The stored time also passed files that were open and not yet read.

**Fix:** The time is now only a lower bound: no file that is still to be found was last modified before it. It moves on only after a whole listing,
to the time that the log itself had before that listing. What is stored is no later than any file that waits. Files are told apart by their content.

**Test:** `FollowModelTest.everyLineIsSentOnceThroughRotationsAndCrashes`. 25,000 seeds pass.
