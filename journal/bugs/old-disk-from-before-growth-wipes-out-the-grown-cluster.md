# One older disk, from when the cluster had one node, replaced the grown cluster

**Since 0.3,** [the first node must list the second](../witnesses.md) before the cluster grows. What is left below now needs older settings as well as an older disk.

**Found by** an independent test of recovery.

**How it showed.** A cluster grew from one node to three. All stopped, and node 0 came back first, with a disk from before. It answered without the later links and acknowledged new ones, and the others then went over to its state.

**Cause.** A restarted member asks the other members on its own disk's list. That list had no others, so it elected itself.

**Fix.** While its metadata names it as the controller's only member, a node opens no log until every other node in its settings or metadata has answered with nothing newer (`SoleMemberGuard`).
A log that has one member is set aside if the metadata says that its group has finished growing. The node is then copied like an empty one.
A node that lists only itself has nobody to ask. So the nodes of a cluster that has grown from one keep calling each other, and a sole member listens for 1 s after a start, or 5 s if its files are copies, and asks whoever calls.
If a call comes only when it already leads, it stops, and the others never take its metadata (`MetadataCacheTest`). While the members are changing, [another member's log decides](old-copy-from-before-growth-never-rejoins-the-controller.md).

**What is left.** If it lists only itself and nobody can reach it, it has the same files and hears the same silence as a cluster of one that was moved, which must start. So it is told to list the others.

**Test.** `SoleMemberGuardTest`, and `LogRecoveryTest.aLogOfOneMemberIsSetAsideOnceItsGroupHasGrown`.

**Cost.** A cluster of one that lists nodes which do not run yet waits for them after a restart, unless `trust-disk` is set. Its log says so. Any cluster of one starts about a second later.
