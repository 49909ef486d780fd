# The machine that a node has left speaks for it

**Found by** an independent test of the operator's tools, by reading.

**How it showed.** A node moved to another machine, and the old one was started again. While the new machine was down, the node counted as up, by the old one's heartbeats. With both running, their reports alternated.
By the code, the old machine's purge counts for the member too. In the one run, it could not finish its purge, so `purged` stayed false.

**Cause.** The controller took a heartbeat by its node's id, whatever its address. Open connections also stayed with the old address after `nodes add`.

**Fix.** A heartbeat from another address than the member's counts only once a probe of the member has reached that very process (`controller.Heartbeats`). So a second spelling of one address still works.
If another process answers, the sender is told so, and exits. A node that has moved out of reach hands over its shards. A change of address closes the connections to the old one.

**Test.** `HeartbeatsTest`, and `TcpRpcTest.aNodeIsNotCalledWhereItWasNorOnceItIsRemoved`.

**Cost.** A node that has moved counts as down until `nodes add`, unless the others reach it. The old machine must be stopped before the new one starts.
