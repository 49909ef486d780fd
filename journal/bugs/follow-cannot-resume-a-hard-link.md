# `send --follow` could not resume a log that is a hard link

**Found by:** an independent test of the senders.

**How it showed:** With `rotatelogs -L`, a restart ended with "2 files begin with all the lines".

**Cause:** The log's dated name was taken for a rotation. Only symbolic links were recognised.

**Fix:** A file that is the log under another name is no rotation.

**Test:** `UnusualRotationsTest.aLogThatIsAHardLinkToItsNewestDatedFileIsResumed`.
