# A node whose port for peers is blocked keeps its shard's lead, and ingest stops

**Found by** an independent test of recovery.

**How it showed.** One firewall rule dropped what arrived at one node's port for peers. Every batch for its shard got 503 on the other nodes, and the status had no warning.

**Cause.** Raft's appends and the heartbeats travel on connections that the node itself opens. Nothing tested the other direction.

**Fix.** A node that nobody has pinged for a second asks its peers to call it back (`node.InboundProbe`). After three failures it reports itself unreachable, and the controller
marks it as slow at once, beyond the usual quota. It then hands over its leaderships, loses its stages and heads, is the last choice for new replicas, and is named in the status.

**Test.** `LatencyProbesTest.aNodeThatItsPeersCannotCallBackSaysSoUntilOneDoes`, and `SlowNodeDetectorTest.aNodeThatNobodyCanCallIsMarkedAtOnceAndBeyondTheQuarter`.
