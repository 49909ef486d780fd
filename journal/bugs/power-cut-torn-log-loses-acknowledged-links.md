# A power cut in the middle of a log write lost a shard's links, or stopped the controller for good

**Found by** an independent test of storage.

**How it showed.** Power failed on three nodes while each wrote one entry that nobody had acknowledged. Each set its whole log aside,
and the shard had lost its links on all replicas. In the controller, two torn copies were enough.

**Cause.** Ratis writes entries over zeros, so a torn entry reads as a wrong checksum, and any failure to open a log counted as damage.

**Fix.** `LogRecovery` reads a log before Ratis does, and cuts off what follows the last sound entry, unless that was synced. The bytes alone cannot
say so: a lost sector in a synced entry looks the same as a torn one. So `SyncMark` records, in a file of its own, how far the log is synced, as in
Alagappan and others, "Protocol-Aware Recovery for Consensus-Based Storage" (FAST 2018). It is written before each acknowledgement, and lowered before Ratis removes entries.
A folder without a mark, such as one of 0.2.0, is judged as etcd judges its log: an entry is torn only if it lacks its end or a whole sector, and a flipped bit in its length is ruled out first.
`check` uses the same code. A follower also no longer answers for an entry that it holds but has yet to sync.

**Test.** `LogRecoveryTest` has both directions, and `PowerCutIT` tears writes under load on one, three and five nodes.
`RatisLogTest.aLogThatEndsBeforeItsSnapshotGoesOnFromTheSnapshot` makes an older log by hand, and now puts the older mark back with it.

**Cost.** One more small write for each append, in a new file `synced` that 0.2.0 ignores. A cluster of one syncs it too, so it makes two syncs for each entry, not one.
Other members leave that to the kernel. If a power cut leaves their mark behind, and an entry just beyond it is damaged too, that member is an older disk, which the elections allow for.
