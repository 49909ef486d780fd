# A copy of a running node brought dropped links back, and let a cut drop held ones

- **Found by:** an independent test of the core
- **How it showed:** `tar` read a running node's segments, a job was purged, and `tar` then read the file `purged`. The node returned on that copy. After a cut, 6,000 dropped links were listed again for good. After a tagging, that replica lacked the tag, and the next cut dropped 6,000 held links there.
- **Cause:** Only `purged` says which jobs the segments have been through, and it was trusted even in a folder that the node knew to be a copy.
- **Fix:** Before a copied log is opened, its replica records that it has purged nothing. Purging is idempotent, so it is simply repeated, for the index too. [The jobs of earlier releases are left out](moved-folder-loses-what-an-old-cut-kept.md).
- **Test:** `LocalShardReplicasTest.aCopiedReplicaPurgesAllJobsAgain`. Both of the tester's cases now pass on real processes.
- **Cost:** A replica whose folder was copied, even while it was stopped, reads its links once more. Until it has purged the retired jobs, it serves no links from before those. So if all nodes are moved at once, questions about such links get 503 for that long.
- **Limit:** A cluster of one whose history of jobs is incomplete still trusts the file, since it could otherwise never serve its links again. So does a copy of a folder that 0.2.0 wrote, which is not recognized as one.
