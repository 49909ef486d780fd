# The upgrade dropped links that only a late node had

**Found by** a review of the documented limits.

**How it showed.** In an upgrade from 0.2, one node started later than `replace-after`, which is two minutes by default. Twelve acknowledged links that only its replica had were gone afterwards.

**Cause.** The comparison of the replicas left such a node out by itself, and its replicas were then made equal to the others or replaced.

**Fix.** The comparison waits until the operator gives the node up, by draining it or by starting it with an empty folder. Until then its replicas are not replaced either.

**Test.** `DifferingReplicasUpgradeIT`, whose earlier test asserted the loss and now asks for the links, and `ReplicaReconcilerTest`.

**Cost.** While the node is away, jobs, aging, backups and indexing wait without a limit, and its shards have two running replicas. Links are saved, and the status says what to do.
