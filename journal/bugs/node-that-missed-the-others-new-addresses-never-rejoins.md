# A node that missed the others' new addresses never rejoined

**Found by** an independent test of the operator's tools.

**How it showed.** One node of four was down while the other three moved. It then called only their old addresses, though its `members` setting was right, and no cut was purged meanwhile.

**Cause.** A node tries its settings only if it has moved itself. It learned an address from a caller only if nobody else could reach that caller.

**Fix.** The [calls that members make to each other](../founding-once.md) give their addresses. A node without a controller takes such an address if the old one does not answer.

**Test.** `ClusterFounderTest.aNodeThatMissedAMembersNewAddressLearnsItFromThatMembersCall`.

**Cost.** None. It works only from the second feature level on.
