# A reply can take over five seconds on a saturated node (open)

**Found by** the project's own overload tests, and an independent test of the core.

**How it showed.** 803 replies were late in one run, during which the host withheld 79 s of CPU from the machine. Another test saw 21, at a load of 40 to 90 on 32 cores.

**Cause.** Every request has a timer of 4.5 s on the gateway's thread, which refuses it if the work is not done. A reply is late if that thread does not run for the other half second:
in a collection, when the machine withholds the core, or while the request waits unread in its socket. We read this from the code, and did not trace those runs.

**Fix.** None. The thread already has a raised priority when it falls behind. A second thread would stand still in the same pauses, and an earlier timer would refuse work that is about to finish.
Clients should give up after their own timeout and send again, as the project's clients do.

**Test.** `LateReplyTest` is expected to fail.
