# `--resume-at FILE:LINE` ignored the header above that line

**Found by:** an independent test of the sources and senders.

**How it showed:** 50 of 50 flows were linked to the gateway in place of their true end.

**Cause:** The earlier lines were counted, and not read.

**Fix:** `SkippedLines` gives them to a splitter that sends nothing, and keeps its header.

**Test:** `FollowedMappingTest`.

**Cost:** None.
