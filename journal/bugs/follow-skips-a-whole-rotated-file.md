# `send --follow` skipped a whole file if the log was rotated twice while it was held up

**Superseded:** [a followed file is now known by its hash](../following.md), and that entry names the present tests.

**Found by:** an independent test of the senders.

**How it showed:** During an outage of 25 s, the 400 links of the middle file were never sent, and nothing was
printed.

**Cause:** The only thread that looked at the path was blocked by the producer.

**Fix:** `FollowedLog` is polled while a batch waits, and holds every file open that has had the name. It finds
those that it never saw in the folder. A listing that overlaps a rotation is
made again: a first version lacked that, and lost files under five rotations a second.

**Test:** `LogReaderTest.filesThatAreRotatedAndDeletedDuringAnOutageAreStillRead`.
