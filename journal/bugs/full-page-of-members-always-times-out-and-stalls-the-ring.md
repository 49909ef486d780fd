# A full page of members always timed out, and stalled the ring

**Found by:** an independent test of the forest.

**How it showed:** With 41 million links on one node, every page of 10,000 members that had come in 10,000 batches got 503. So did a third of the other questions meanwhile.

**Cause:** Each name cost a whole stored chunk. That ran on the loop that feeds the ring, with no limit of time, and with every unpurged job over the whole chunk.

**Fix:** `shard.read.LinkFetch` runs on the query loop, in turns of 10 ms, and replies with what it has after half a second. Jobs run only over the rows from the first wanted one to the last.
If the page is not full when time is up, it has 1,000 members and a cursor. A first version, which filled it in parts, [ended pages too early](large-page-ends-early-on-a-slow-network.md).
To list all 10,000 and put the unnamed ones in the cursor would have made it tens of kilobytes long.

**Test:** `ShardReadServiceTest.linksAreFetchedWithoutTheFeedLoop` and `aFetchEndsEarlyIfItsLinksTakeLong`; `ManyStagesTest.aPageThatRunsOutOfTimeIsShortAndTheNextGoesOnFromThere`.

**Cost:** A page may be short though it is not the last. Names now wait their turn among the questions about links.
