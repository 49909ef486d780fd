# Long watched suffixes and an alert storm killed the nodes at every start

**Found by:** an independent test of the limits on memory.

**How it showed:** With 50,000 suffixes of 497 bytes, nodes of 1g ran out of heap after about 640,000 alerts, and again soon after each start.

**Cause:** The table of suffixes left too little heap for the copies that a snapshot made. The alerts were still due after a start, so the next snapshot followed at once.

**Fix, test and cost:** [Snapshots are streamed](a-million-watched-names-and-their-alerts-kill-the-nodes.md). The same nodes now raise the whole million. The table is as large as before.
