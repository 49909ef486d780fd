# `send --follow` sends an edited log again (open)

**Superseded:** [a followed file is now known by its hash](../following.md), and that entry names the present tests.

**Found by:** an independent test of the clients.

**How it showed:** `sed -i` removed a line of the log while the command ran. 409 links were stored for 210 lines, and nothing was said.

**Cause:** The edited file does not continue the old one, so it is a new file of the log. Only a restart warned of that.

**What is done:** A running command warns too, if the old file is gone and the new one has the same first 4 KiB.

**Why no fix is possible:** A writer that replaces the log with a new dump leaves the same bytes, inode and times, and all of that must be sent. Repeats change no group.

**Test:** `AlikeFilesTest.logThatIsEditedWhileItIsFollowedIsReported`. `logThatIsEditedIsNotSentAgain` is expected to fail.
