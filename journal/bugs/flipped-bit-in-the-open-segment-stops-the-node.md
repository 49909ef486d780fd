# A flipped bit in the open segment stopped the node

**Found by** an independent test of storage.

**How it showed.** The scrub missed the bit, and the next question that read it ended the process.

**Cause.** Only the log can repair the open segment, and only a restart replayed the log. The scrub read only closed segments.

**Fix.** The scrub reads the open segment. A replica that finds damage there leaves the read to another, takes no snapshot, and opens its log again.

**Test.** `ScrubTest.findsDamageToTheOpenSegment` and `damageToTheOpenSegmentLeavesTheReadToAnotherReplica`.

**Cost.** Each pass of the scrub reads up to about 16 MB more for each replica. The repair costs an election if that replica led. Damage that nothing has read when the segment closes is repaired from another replica, which a cluster of one lacks.
