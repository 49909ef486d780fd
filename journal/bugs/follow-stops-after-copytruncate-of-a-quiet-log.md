# `--follow` stopped after `copytruncate` had rotated an empty log

**Found by:** an independent test of the sources and senders.

**How it showed:** It said that logrotate's files were not in logrotate's order.

**Cause:** Every log begins with all of an empty file, so that rotation passed for a copy in the making. At the next truncation it was forgotten, and then found as a new file under an old number.

**Fix:** An empty rotation is remembered. The test then showed a second cause: a new empty rotation passed for the compressed copy of a deleted one. Random quiet days under real logrotate showed more stops, so empty files now raise no doubt about the order at all.

**Test:** `UnusualRotationsTest`.

**Cost:** None.
