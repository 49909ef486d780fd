# `send --follow` sent a short file twice if it grew during a listing

**Superseded:** [a followed file is now known by its hash](../following.md), and that entry names the present tests.

**Found by:** `FollowModelTest`, a seeded model of writers, rotations and crashes, which also moves between any two looks at the folder.
An independent test had once seen 212 lines twice, and could not repeat it.

**How it showed:** The lines of one file were sent twice, or a warning told of a loss that had not happened.

**Cause:** There were three. A file that was empty when it was listed, and had grown a moment later, seemed new although it was open. After a restart,
a file that had just grown and been compressed passed for an earlier one that had only a header. And the copy of an emptied log was sought
by what had been sent of it, which may be only the header that all its files have.

**Fix:** A listing keeps each file's size, and an open file is never new. Open files are looked at again after every listing. A copy must agree
with all that had been seen of the log, and be no other known file.

**Test:** `FollowModelTest.everyLineIsSentOnceThroughRotationsAndCrashes`.
