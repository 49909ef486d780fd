# A crash hid which routes a token had tried

**Found by:** a review of the documented limits.

**How it showed:** A token got 403 for the list of tokens, and then for a backup. Only the first left the node within a minute, so a crash lost every trace of the second.

**Cause:** All of a token's refusals but the first were summed up in memory, whatever their route.

**Fix:** The first refusal on each route is sent at once. The node remembers those routes until the token has had a minute without a repeat, so a steady flood still makes one entry a minute.

**Test:** `AuditServiceTest.everyKindOf403LeavesTheNodeAtOnce`. Two tests there expected the second route only in the sum. They now expect it at once, and the flood's test goes on for two more minutes.

**Cost:** A token can make one entry a minute for each route that it may not call, at each node. Before, one entry a minute named all those routes.

**What remains:** [A crash loses the count of repeats](../guards-that-stay.md#a-crash-loses-repeated-403s).
