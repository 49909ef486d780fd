# Draining a cluster with many shards killed the remaining nodes for good

**Found by:** an independent test of the limits on memory.

**How it showed:** Eight nodes grew to 32 shards, and five were drained. The other three ran out of direct memory, and again at every start.

**Cause:** Each replica's log takes a write buffer of 2 MiB, out of 64 MiB that the sockets use too. Only a growth looked at the replicas for each node.

**Fix:** `ReplicaRoom` allows a node 24 replicas, and founding, growth, repairs, drains, balancing and moves between zones all ask it. A growth or a drain that would need over 20 for each node is refused, so that some room is left for repairs.
The cap on direct memory is now 88 MiB, which leaves the sockets as much at 24 replicas as they had at twelve. If a folder already has more, the launcher raises the cap to fit them.

Smaller buffers were no way out, because Ratis needs each to hold the largest entry. A higher cap alone would have left the logs' caches on the heap without a bound.

**Test:** `ReplicaLimitTest` and `StoredReplicasTest`.

**Cost:** A cluster cannot shrink below three nodes for every 20 shards. After many losses a shard may stay at two replicas until a node is added, and the status says so.
