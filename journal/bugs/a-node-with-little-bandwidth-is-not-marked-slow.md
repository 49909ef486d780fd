# A node with little bandwidth is not marked as slow (open)

**Found by** an independent test of the network.

**How it showed.** A stage's host could send only 10 Mbit/s. Fresh answers were away for about 55 s before [its stage moved](one-slow-uplink-stops-all-answers-in-a-loop-of-ring-epochs.md), and the status never named it.

**Cause.** The probes time small pings, which such a link carries well. Only a ring message that takes 20 s shows the fault, and it does not say which end is to blame.

**Fix.** None. After one such message both ends lose their stages, so no second one comes to single out the node, and a mark would be a guess. It takes a probe of bandwidth. The controller's log names both ends.

**Test.** `RingReconcilerTest.aNodeWhoseMessagesAreTooSlowForEveryPeerIsMarked` is expected to fail.
