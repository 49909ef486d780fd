# `nodes add` of a drained node succeeds without its new address

**Open.** Waiting for the node would take away the only way to end the drain of a node that is down.

**Found by** an independent test of the operator's tools.

**How it showed.** The command ran while a drained node was starting at a new address. It exited with 0, and the node stayed out until it was run again.

**Cause.** `MembershipReconciler.admit` takes the old address of a draining member that is silent.

**Test.** `MembershipReconcilerTest.addingADrainedNodeWaitsUntilItsAddressIsHeard`, which is expected to fail.
