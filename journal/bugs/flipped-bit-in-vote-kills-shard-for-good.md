# One flipped bit in a follower's term spread to all replicas, and the shard never had a leader again

**Found by** an independent test of storage.

**How it showed.** The term 1000000001 became 3000000001 on one disk. The other members adopted it, and then refused every vote as being of another epoch.

**Cause.** The file of votes had no checksum, and a term above the epoch was accepted when the log was opened.

**Fix.** `VoteFile` adds a checksum, in a comment that 0.2.0 ignores. A damaged or missing vote is replaced by the term of the log's last entry, and the member keeps its entries:
every restarted member is already treated as if it had forgotten its vote. A file without a checksum is replaced if its term is of a later epoch, which also cures a shard that 0.2.0 left in that state.

**Test.** `LogRecoveryTest.aDamagedTermIsNeverUsedAndCostsNoEntry`.
