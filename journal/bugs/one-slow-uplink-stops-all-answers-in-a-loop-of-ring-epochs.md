# One stage's host with a slow uplink puts the ring in a loop of new epochs

**Found by** an independent test of the network.

**How it showed.** The builder's node could send only 10 Mbit/s. A new ring epoch began every 22 s, each blamed a healthy node, and no fresh answer came for minutes.

**Cause.** A ring message that timed out was always held against its receiver. So the receiver's stage moved, the slow sender kept its own, and the same links were sent again.

**Fix.** If a message runs out of time on a connection that stands, both ends are suspects, and both lose their stages. For half an hour, stages and heads go to the nodes
that have been at the end of the fewest such messages. The controller's log names both nodes.

**Test.** `RingReconcilerTest`.

**Cost.** The first such message still takes 20 s to time out. In the case that showed the bug, fresh answers were away for about 55 s, once.
