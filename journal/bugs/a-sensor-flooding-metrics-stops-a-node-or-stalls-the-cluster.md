# A sensor token that flooded /metrics stopped the node, or stalled the cluster

**Found by:** an independent test of access control.

**How it showed:** With some MiB of past cuts, 700 scrapes at once ran the node out of heap. With a node down, they kept
the controller from all other work.

**Cause:** Each scrape listed all cuts, from the controller and from the archive, with no bound on the queue. The lists
of cuts, mutes and taggings did the same.

**Fix:** A node reads each list of jobs once at a time, for all who asked before that read began, and then rests for as
long as it took (`SharedRead`). Metrics, and what viewers and analysts ask about jobs, holds, policies and watches,
share 64 permits.

**Test:** `SharedReadTest`, and `ReplyMemoryOverHttpTest.aSensorsScrapesAreLimitedAndLeaveOthersTheirLists`.

**Cost:** More than about 50 such requests of one token at once get 429.
