# A flipped bit in the leader's log kept a restarted node from catching up

**Found by** an independent test of storage.

**How it showed.** A node came back and needed entries from a damaged file of the leader's log. It was still catching up 75 s later, while the leader burnt a core and logged nothing.

**Cause.** Ratis's appender fails to read the entry, and is started again at once, for ever. Only the scrub looked at the entries.

**Fix.** `AppenderWatch` counts those starts. After ten for one follower in ten seconds, the leader warns and erases the log, so the follower gets a snapshot.
That also covers a file that is cut short or deleted, and the controller's log. The erasure is an entry, so it needs a majority without that follower.
The scrub now also finds an open file that is cut short.

**Test.** `DamagedLeaderTest`, and `RatisLogTest.aScrubFindsThatTheOpenFileIsCutShort`.
