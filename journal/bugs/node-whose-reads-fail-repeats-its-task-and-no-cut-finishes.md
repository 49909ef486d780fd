# A node whose reads failed repeated its task, and no cut finished

**Found by:** an independent test of sick machines.

**How it showed:** After 90 s the cut still ran, and that node had repeated about 150 tasks. The status had no warning.

**Cause:** A failed read passes for damage, so the task ran again, on the same node. The probe only wrote, so nothing showed that the whole disk was unreadable.

**Fix:** The probe reads back the byte that it has just synced, past the page cache. If that fails for 8 s, the node [withdraws from the cluster](../sick-nodes.md). Other failed reads do not count: a node with one bad sector must stay, to fetch that file again.

**Test:** `SickNodeIT`.

**Cost:** A disk that fails the reads of every new spill file, but not the probe's, would still have its task repeated.
