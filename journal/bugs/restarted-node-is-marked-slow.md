# A node that has just restarted is marked as slow

**Found by** the checks of version 0.2, on machines of one core.

**How it showed.** A restarted node was marked for round trips of 118 to 151 ms. Once that used up the quota, and a node that really was slow went unnamed.

**Cause.** A ping also waits for the node's own network thread, which is busy and not yet compiled while the node catches up. We reasoned this, and did not see it again.

**Fix.** For a minute after the active controller has seen a node restart, a round trip counts against it only from 250 ms on, and not from 100 ms.

**Test.** `SlowNodeDetectorTest.aNodeThatHasJustRestartedIsNotMarkedForSomewhatSlowRoundTrips`.
