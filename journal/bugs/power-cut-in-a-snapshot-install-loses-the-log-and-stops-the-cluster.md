# A power cut while a snapshot was installed lost the log, and stopped the cluster

**Found by** an independent test of storage.

**How it showed.** Power failed on five nodes while one took in the controller's snapshot, and another never returned. The first had neither the snapshot nor its entries, so four nodes elected no leader.

**Cause.** Ratis renames the received snapshot into place, and deletes the last one and the log, with no sync in between. A file system may save the deletions and not the renames.

**Fix.** `IncomingSnapshot` first writes a durable spare copy, which is deleted once the renames are synced. A start takes the newest snapshot from whichever folder has it. The other three [suspicions about snapshots](../overtaken-log.md#limits) were not examined.

**Test.** `IncomingSnapshotTest.aPowerCutThatKeepsOnlyTheDeletionOfTheLogLeavesTheSnapshot`.

**Cost.** A received snapshot is written once more, with four more syncs. It holds no links, so it is small.
