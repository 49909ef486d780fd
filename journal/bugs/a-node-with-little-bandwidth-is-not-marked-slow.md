# A node with little bandwidth was not marked as slow

**Found by** an independent test of the network.

**How it showed.** A stage's host could send only 10 Mbit/s. Fresh answers were away for about 55 s before [its stage moved](one-slow-uplink-stops-all-answers-in-a-loop-of-ring-epochs.md), and the status never named it.

**Cause.** The probes time small pings, which such a link carries well. Only a ring message that takes 20 s shows the fault, and it does not say which end is to blame.

**Fix.** Each node sends [an echo that finds a narrow line](../choked-lines.md).

**Test.** `SlowNodeIT.workLeavesANodeWithLittleBandwidth`.
