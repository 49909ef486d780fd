# A stage stayed on the disk that had damaged its journal

**Found by:** an independent test of machines that fail half-way.

**How it showed:** With failing reads on the builder's node, the ring began 165 epochs in 28 s.

**Cause:** The stage reported the failure without a suspect, so each new epoch left it on its host.

**Fix:** It names its own node. The stage then moves, if another node can take it.

**Test:** `HostedStageTest`. `ScrubIT` damages the journals of running nodes.

**Cost:** That node's head and homes may move too, even after a single flipped bit.
