# Two old disks and an absent member turned the controller back

**Superseded in 0.3:** [any node that has seen more](../witnesses.md) now stops such a controller, also after snapshots.

**Fixed for copied folders. It is open for snapshots of volumes,** which no node can tell from the original.

**Found by** an independent test of recovery.

**How it showed.** Of five nodes, 3 and 4 were down while links were saved and a hold was set. Power failed. Nodes 0 and 1 returned with folders from before, 3 and 4 returned, and 2 stayed away.
A fresh answer lacked the links, and the hold was gone. With three nodes, two old folders and a member that lagged did the same.

**Cause.** Three members commit an entry, and four restarted ones elect a leader. They share two members, which allows for one old disk, not two.

**Fix.** A folder's bytes cannot tell that they are old, but the file system can tell that they were copied. `SyncMark` records its own inode and time of birth, which `cp`, `rsync` and `tar` do not keep.
A member of the controller that finds others notes that (`CopiedLog`) until it has caught up. `VoteCounter` discounts every such voter, and refuses even a unanimous vote if they are a majority
and another member has its own disk. Nor does one copy learn the newest term from another. One copy costs nothing, and a cluster that was moved whole starts as before.

**What is left.** A snapshot of a volume keeps inodes and times, as do files that are overwritten in place and an original that was kept, and 0.2.0 recorded neither. Take two histories that are the same until the snapshots of 0 and 1.
In the first, power fails at that moment and node 2 never returns. In the second, 0, 1 and 2 go on as above. The four nodes start alike in both, shards included. The cluster promises to answer in the first, so it answers in the second.
No witness helps there, since all that knew more have gone back. Where one is left, such as a node with later metadata, it is heard only after the election, when the versions may have caught up.
Only larger quorums would help. If all five had to elect, one lost node and a power cut would stop the cluster. If four had to commit, any two that are down would.

Copies could also [follow a suspended leader](old-copies-follow-a-suspended-leader.md) with no election, which is fixed.

**Test.** `LostDisksTest.withoutAWitnessTwoOldCopiesAndThoseThatLagElectNobody`, `RejoinGuardTest` and `VoteCounterTest`. `TwoFaultsTest.twoOldDisksAndTwoThatLagElectNobodyWithoutTheFifth` is expected to fail.

**Cost.** Up-to-date copies need `trust-disk` too, if most but not all members get them at once, or two do while another is away. The file `synced` grows by 20 bytes, which earlier builds ignore. Opening a log takes one more sync.
