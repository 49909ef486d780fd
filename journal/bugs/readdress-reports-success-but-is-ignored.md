# `nodes add` after a change of address exits with 0 and changes nothing

**Found by** an independent test of the operator's tools.

**How it showed.** The command ran before the restarted node was up. It printed the old address, and the node stayed out of reach.

**Cause.** For a silent member the controller fell back on the stored address, or on the old process's last heartbeat, and called that done. `nodes replace` went on in the same way with a new node that was down.

**Fix.** The controller takes only a heartbeat that arrives after the request, and waits a second for one. Otherwise it gives 503, which the command retries. A silent member's draining can still be ended.
In the same way, `drain` used to count nodes that are down among the three that must be left, and then waited for ever. It now refuses.

**Test.** `ActiveControllerTest.aMemberIsAddedOnlyAtAnAddressThatItGivesAfterTheRequest`.

**Cost.** Adding a node takes up to a quarter of a second longer.
