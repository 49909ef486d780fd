# `nodes add` of a drained node succeeded without its new address

**Found by** an independent test of the operator's tools.

**How it showed.** The command ran while a drained node was starting at a new address. It exited with 0, and the node stayed out until it was run again.

**Cause.** `MembershipReconciler.admit` took the old address of any draining member that was silent.

**Fix.** A silent node that holds nothing gets 503, like any other silent member, so the command waits for it. It could get no work before it runs anyway.
The drain of a silent node that still holds replicas can be called off as before, since that cannot wait. The command then lists the node as down, at its old address.

**Test.** `MembershipReconcilerTest.addingADrainedNodeWaitsUntilItsAddressIsHeard`.
