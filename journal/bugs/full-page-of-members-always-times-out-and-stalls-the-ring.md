# A full page of members always timed out, and stalled the ring

**Found by:** an independent test of the forest.

**How it showed:** With 41 million links on one node, every page of 10,000 members that had come in 10,000 batches got 503. So did a third of the other questions meanwhile.

**Cause:** Each name cost a whole stored chunk. That ran on the loop that feeds the ring, with no limit of time, and with every unpurged job over the whole chunk.

**Fix:** `shard.read.LinkFetch` runs on the query loop, in turns of 10 ms, and replies with what it has after half a second. Jobs run only over the rows from the first wanted one to the last.
`GroupMemberLister` fills a page in parts: 1,000 members, and then as many as fit in half of the time that is left. When time is up, the page ends with a cursor.
To list all 10,000 and put the unnamed ones in the cursor would have made it tens of kilobytes long.

**Test:** `ShardReadServiceTest.linksAreFetchedWithoutTheFeedLoop` and `aFetchEndsEarlyIfItsLinksTakeLong`; `ManyStagesTest.aPageThatRunsOutOfTimeIsShortAndTheNextGoesOnFromThere`.

**Checks that changed:** The simulation, the checker and the harness accept a short page only if it took over three seconds. Five of 3,000 seeds have such a page.

**What remains:** With 0.2 s between the nodes, the parts cost more round trips than one pass did, so a page can be short that 0.3.0 filled.

**Cost:** A page of more than 1,000 members takes at least two passes, and may be short though it is not the last. Names now wait their turn among the questions about links.
