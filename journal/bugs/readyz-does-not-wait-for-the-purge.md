# `/readyz` gives 200 on a node that has yet to purge

**Found by** an independent test of the operator's tools, by reading.

**How it showed.** It was not seen on a cluster. By the code, a node that returned with an older disk was ready while the status said that it had not caught up.

**Cause.** Readiness asked only for complete replicas.

**Fix.** It also asks that the node has purged every cut that is called `purged`. It does not wait for the audit log, so that a damaged one cannot take all nodes out of a load balancer.

**Test.** `HeartbeatsTest.anOlderDiskIsNotReadyUntilItHasPurged`.
