# A disk of an earlier cluster of one was served beside the new cluster

**Found by** an independent test of [cluster ids](disk-of-earlier-cluster-with-same-settings-is-accepted.md), before they were released.

**How it showed.** Node 0 of three came back with a disk from a time when it ran alone under the same name. It answered from the old links, and acknowledged new ones that the others never got.

**Cause.** A sole member elected itself and called nobody, so it never learned that the others had another id.

**Fix.** It now asks every node in its settings before it opens a log, as [after a growth](old-disk-from-before-growth-wipes-out-the-grown-cluster.md). It finds most of them in another cluster, and stops.

**Test.** `SoleMemberGuardTest`, and `TcpRpcTest.norIsOneOfAnotherClusterWithTheSameName`.
