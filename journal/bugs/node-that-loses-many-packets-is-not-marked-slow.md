# A node that lost many packets was not marked as slow

**Found by:** an independent test of sick machines.

**How it showed:** One node of five lost 30% of its packets. A cut had not finished after 38 s, the ring kept returning to that node, and the status had no warning.

**Cause:** The probe keeps the quickest of 15 pings, so that a busy node does not pass for a slow one. Some ping always got through at once.

**Fix:** `node.LostPackets` compares the three pings that are sent together. A lost packet makes one of them 200 ms later than the others, whereas a busy node reads all three late.
If a quarter of the last 45 are late in that way, without counting the worst peer, their usual delay is reported as the network's. The controller then judges the node as before.
In the same test, the node was marked after 23 s, and the cut took 20 s. A lossy active controller was marked after 18 s, but in that one run the cut had not finished after 38 s.

**Test:** `LostPacketsTest`, which also covers a busy node, a lossy peer and a loss of 1%.

**What remains:** A node that loses only its large packets passes the pings. A larger ping was not added: on the heartbeats' connection it would block them, and it would fill a narrow line.
`LostPacketsTest.aNodeThatGetsNoLargePacketReportsASlowNetwork` is expected to fail.
