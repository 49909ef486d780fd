# A running `kafka` ended when a topic was created again some seconds after its deletion

**Found by:** an independent test of the clients.

**How it showed:** It said that the group has no offsets.

**Cause:** The topic's old id went with its worker, in the rebalance.

**Fix:** The process remembers each topic's id.

**Test:** `GroupMemberTest`.

**Cost:** None.
