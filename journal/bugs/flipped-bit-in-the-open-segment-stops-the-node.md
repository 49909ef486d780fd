# A flipped bit in the open segment stops the node

**Open.** A repair would have to open the replica again, so that its log writes the segment anew. That was not tried.

**Found by** an independent test of storage.

**How it showed.** The scrub missed the damage, and the next question stopped the node. Answers stayed right.

**Cause.** `LinkStore` takes such damage for a failure of the disk, and the scrub reads only closed segments.

**Test.** `ScrubTest.damageToTheOpenSegmentLeavesTheReadToAnotherReplica`, which is expected to fail.
