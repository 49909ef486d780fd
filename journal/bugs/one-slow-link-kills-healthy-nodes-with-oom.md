# One node's slow link made the healthy nodes run out of heap

**Found by:** an independent test of recovery.

**How it showed:** A node returned behind a link of 2 Mbit/s. It never copied a file of the forest, and after nine
minutes a healthy node ended with `OutOfMemoryError`.

**Cause:** Each partition asked for 768 KiB with a limit of 5 s, and asked again when that ran out. The serving nodes
queued every reply, also for calls that had been given up, so the queue only grew and every reply was late.

**Fix:** A call that times out is cancelled: its request is dropped if it has not left, and otherwise a `CANCEL` frame
drops its reply. So a connection queues only what somebody waits for. A partition asks for fewer pages after a slow
reply, and for more after quick ones.

**Test:** `SlowLineTest`, and `PartitionReplicaTest.aReplyThatComesTooLateIsAskedForInSmallerParts`.

**Cost:** A new kind of frame between nodes.
