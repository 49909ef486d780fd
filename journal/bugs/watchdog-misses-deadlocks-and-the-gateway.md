# The watchdog would not have noticed a deadlock, or a gateway that spins

**Found by:** a review of the watchdog.

**How it showed:** It has not. Such a node would go on sending heartbeats, and never do part of its work.

**Cause:** The watchdog went only by the CPU time of the node's own loops.

**Fix:** It also watches the gateway's loop, and stops the node if any threads have been in a cycle of locks for a minute. A thread that only waits, as for a slow disk,
is still left alone. So is the parser, whose work has its own deadline (`ParseTimer`).

**Test:** `SpinningLoopTest.threadsThatWaitForEachOtherStopTheNode`.
