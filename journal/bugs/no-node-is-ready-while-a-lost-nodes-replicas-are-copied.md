# No node was ready while a lost node's replicas were copied

**Found by:** an independent check of clients' requests against the promises.

**How it showed:** After one loss or drain in a cluster of four, `/readyz` gave 503 on all nodes for the whole copy, so a load balancer had none.

**Cause:** A node counted as caught up only if every replica was complete, also one that it had just been given.

**Fix:** A node that has caught up stays ready while it lacks only replicas that are moving.

**Test:** `ClientReadinessTest`.

The cluster made [the same mistake about who may lead](no-node-may-take-over-a-shard-during-a-repair.md).
