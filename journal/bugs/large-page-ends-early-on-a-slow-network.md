# A large page of members ended early on a slow network

**Found by:** an independent test of the fix for [pages that always timed out](full-page-of-members-always-times-out-and-stalls-the-ring.md).

**How it showed:** With 0.2 s between the nodes, a page of 10,000 members was short, although 0.3.0 filled it.

**Cause:** That fix filled a page in parts, and each part cost all the round trips of a whole page.

**Fix:** `GroupMemberLister` reads the full page in one pass again. If that has taken a quarter of the time, it reads a page of 1,000 members beside it.
The short page is the answer only if the full one has not come when the question's four seconds are up. While the short page's names are read, the full one asks slow shards for no more.

**Test:** `ManyStagesTest.aPageIsFullIfOnePassOverASlowNetworkFillsItInTime`. The simulation, the checker and the harness now accept a short page only if it has exactly 1,000 members, and came when time was up.

**Cost:** A page that takes over a second costs up to 1,000 more names. Where no page can be full, each takes four seconds for 1,000 members, so a lower `limit` lists the group sooner.
