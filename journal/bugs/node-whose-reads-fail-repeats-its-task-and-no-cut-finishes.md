# A node whose reads failed repeated its task, and no cut finished

**Found by:** an independent test of sick machines.

**How it showed:** After 90 s the cut still ran, and that node had repeated about 150 tasks. The status had no warning.

**Cause:** A failed read passes for damage, so the task ran again, on the same node. The probe only wrote, so nothing showed that the whole disk was unreadable.

**Fix:** The probe reads back the byte that it has just synced, past the page cache. If that fails for 8 s, the node [withdraws from the cluster](../sick-nodes.md). Other failed reads do not count: a node with one bad sector must stay, to fetch that file again.

That was not enough when only the reads of spill files failed: the node repeated 165 tasks in 90 s. So the controller also counts the outputs that each node loses in a build. After three, that node gets only the tasks that no other can run. The cut then took 13 s.

**Test:** `SickNodeIT` and `OutputLocationsTest`.

**Cost:** A node that loses only spill files says so in its own log, and the status does not name it.
