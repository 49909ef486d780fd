# `send --follow` dropped a whole first line if the last file had been moved away

**Superseded:** [a followed file is now known by its hash](../following.md), and that entry names the present tests.

**Found by:** an independent test of the fixes to the senders.

**How it showed:** It warned that the line might be the rest of a cut one, and did not send it.

**Cause:** It assumed a truncation whenever the last file was not found.

**Fix:** It assumes one only if the log still has the same inode.

**Test:** `LogReaderTest.firstLineIsWholeAfterTheLastFileWasMovedAway`.
