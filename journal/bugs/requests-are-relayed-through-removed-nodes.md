# Members relay their requests through a node that was removed

**Found by** an independent test of the core.

**How it showed.** During partitions, logs said that requests went through node 4, after its removal. A removed node should take no part in the cluster.

**Cause.** The network layer learned addresses, and never forgot one.

**Fix.** It forgets the nodes that the metadata lists as removed, and closes its connections to them.

**Test.** `TcpRpcTest.aNodeIsNotCalledWhereItWasNorOnceItIsRemoved`.
