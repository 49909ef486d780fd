# After an upgrade, the larger reserve for a cut can stop answers

**Found by** an independent test of [that reserve](ordinary-cut-fails-on-a-disk-that-the-cluster-filled.md).

**How it showed.** A node with a disk of 100 MB, 68% full, was stopped just after it had acknowledged 40,000 links. After the upgrade the disk counted as full, and questions got 503. A cut of one link brought answers back. Nothing was lost.

**Cause.** The earlier release admitted those links under a reserve of 1.25 times the forest. The serving forest does not grow into the reserve, which is now larger.

**Fix.** While no job builds a forest, the serving forest grows until only the former reserve is left. Batches are still refused at the larger one, because without it a cut fails on a disk that the cluster has filled.
On the same disk, the node now answers after the upgrade, and a cut fits.

**Test.** `DataFolderTest.roomThatAnEarlierReleaseCountedOnIsStillThere` and `aJobHasTheWholeReserve`.

**Cost.** Links that were acknowledged before a disk became full can take part of the reserve.
